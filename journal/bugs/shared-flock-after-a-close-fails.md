# A shared `flock` just after the close of an exclusive one gave `EIO`

**Found by** the independent check of the mount.

**Symptom.** In a job it failed 19 times in 20.

**Cause.** Linux names the owner of a `flock` by the address of the open file, and gives that to the next open at once. The new call was
taken for the old owner's, whose release then ended it.

**Fix.** A call that finds its owner with locks from other handles first waits for the file's unlocks in progress.

**Cost.** None.

**Test.** `test_a_shared_lock_follows_an_exclusive_one_that_a_close_has_ended` in `tests/system/test_mount_locks.py`.
