# A removed user's shares lived on

**Found by** an outside test of sharing. 0.5.0 has it.

**Symptom.** If a user's root had been removed before their account, or was a link or another's too, what they had passed on still worked.

**Cause.** A removal relied on revoking the root, and did not end the login's anchors as a renewal does.

**Fix.** The command that removes the account ends its logins. The shares of users whom 0.5.0 removed end after the upgrade.

**Cost.** None. A link that such a user made from their own root into another's folder now ends too, as it does for any other user.

**Test.** `Grants.ARemovalEndsTheUsersSharesThoughTheirRootHasGone`.
