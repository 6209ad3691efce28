# Endings waited for each other's leases

**Found by** three runs of `system.promises` at once. In each, one or two removals of a user used up their 8 s with no fault to excuse it.

**Cause.** The register tells the groups of ended grants in turns, so that a caller's retries do not send a long list many times at once. The teller kept its turn while it waited for caches' leases to run out.
So each revocation waited for the leases of all before it, and a removal takes several turns. 0.5.0 had no turns.

**Fix.** The turn covers only the sending. A list leaves the queue after the wait, as before, so a second caller that finds it there tells it again and waits for itself.

| Code | Checks at once | Median seconds to add, use and remove a user |
| --- | --- | --- |
| 0.5.0 | 2 | 2.3 |
| Before the fix | 2 | 5.7 |
| Before the fix | 3 | About 6 in each |
| After it, in the first minute | 3 | 2.7 to 3.4 |

**What was left.** A removal still waited out two leases in a row: one for the user's logins, and one for their root. And roots were revoked one at a time, so it also waited for those of all earlier removals.
A trace on four overloaded cores showed each of those rounds taking 0.6 to 1 s, half of it in sending. Now the root goes first, and its round tells of the logins too. Different roots are revoked side by side.
On an idle cluster a removal takes 0.36 s, down from 0.68 s. The one lease that is left is needed for answers that caches have handed on.

**Cost.** A list may be sent twice, which commits nothing more in the groups. A removed user's shares end one commit later.

**Test.** `Grants.RevocationsDoNotWaitForEachOthersLeases` and `Grants.ARemovalWaitsForOneLeaseWhoeverElseIsBeingRemoved`.
