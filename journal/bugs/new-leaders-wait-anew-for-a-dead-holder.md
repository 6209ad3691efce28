# Each new leader waits anew for a dead holder of a claim

**Found by** the outside check.

**Symptom.** A look at a dead job's directory timed out, although only one server was ever down. That server was killed three times in 8 s.

**Cause.** A claim is revoked after 2 s of silence. Confirmations are not committed, so a new leader must count from the start.

**Fix.** The leader commits the silence in the claim every half second, with the log index at which the recall began, and a new leader goes on from there.
A confirmation promises only what is left of the 2 s, so no holder relies on time that has been counted. An answer clears the count, and so does a confirmation while no recall waits.
A stand-in also keeps the group until its count is up.

**Cost.** Three commits for each revocation.

**Test.** `Claims.AReturningLeaderDoesNotMakeTheWaitForADeadHolderStartAgain` and `NorDoLeadersThatAreKilledOneAfterAnother` in tests/directory.
