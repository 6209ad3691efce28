# A process that was killed in a lock call kept its lock for good

**Found by** the independent check of an artist's use of the mount, in a random load.

**Symptom.** After one SIGTERM of `sqlite3`, every writer on every machine got "database is locked".

**Cause.** A slow call is interrupted, but goes on in the mount. The process's closes ended its shared lock. Then the grant came, and was undone by going back to what it had held before the call.

**Fix.** Nothing is brought back for an owner whose locks have ended meanwhile, or for a handle that has been released.

**Cost.** None.

**Test.** `test_a_holder_that_is_killed_in_a_slow_lock_call_keeps_no_lock` in `tests/system/test_mount_ended_writers.py`.
