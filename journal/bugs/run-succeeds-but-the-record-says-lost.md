# `wick run` succeeds, but the record says "lost"

**Found by** the outside check of release 0.1.0.

**Symptom.** If the leader and the processor were lost just after a job's end, `wick run` had exited with 0 and `wick
wait` said "outcome unknown".

**Cause.** A shortcut told a foreground job's waiter of success before that had committed.

**Fix.** The shortcut is deleted.

**Cost.** `wick run` takes four round trips instead of three, one of them with a disk's sync.

**Test.** `Faults.NoJobHearsOfItsSuccessBeforeTheCommit`.
