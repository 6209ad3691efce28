# An unlock succeeded although what was written under the lock had been dropped

**Found by** the independent check of the mount and jobs.

**Symptom.** An idle process that had the file open was killed. The writer's unlock, `fsync` and `close` all returned 0, and
its write was only in the history.

**Cause.** The unlock passed over a spoiled draft, and the next lock started it afresh.

**Fix.** Giving up an exclusive range returns the draft's error, also if another lock has started it afresh meanwhile.

**Cost.** None.

**Test.** `tests/system/test_mount_lock_files.py`.
