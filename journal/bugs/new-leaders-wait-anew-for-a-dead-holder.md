# Each new leader waits anew for a dead holder of a claim

**Found by** the outside check.

**Symptom.** A look at a dead job's directory timed out, although only one server was ever down. That server was killed three times in 8 s.

**Cause.** A claim is revoked after 2 s of silence. Confirmations are not committed, so a new leader must count from the start.

**Partly fixed.** A stand-in no longer hands the group back before its count is up. Leaders that keep failing less than 2 s apart still never
finish it. No fix for that has been tried.

**Test.** `Claims.AReturningLeaderDoesNotMakeTheWaitForADeadHolderStartAgain` in tests/directory. `NorDoLeadersThatAreKilledOneAfterAnother` is
expected to fail.
