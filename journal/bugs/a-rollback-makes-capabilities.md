# A rollback gave revoked access back, and tied links to its caller

**Found by** an outside test of the ways to get data back.

**Symptom.** A revoked guest could write again once the show had been made anew. A user got back a link that the founder had removed. The links that a user rolled back, and the files of `--to`, died with that user's login. A link to a stopped service ended the rollback, and an outdated output came back without its mark.

**Cause.** The client linked what it was shown, and restricted a new directory's capability for any link with the old one's number.

**Fix.** The server puts back the stored entry. `--to` copies a file that crosses a share's edge. See [the design](../putting-back-stored-entries.md).

**Cost.** A commit for each link, and two small fields.

**Test.** `tests/directory/remaking_access_test.cc`.
