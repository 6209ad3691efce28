# One wanted lock cost a silent holder its others

**Found by** the independent check of the fixes for locks.

**Symptom.** After a short cut, programs got `EIO` although nobody had asked for their locks.

**Cause.** There were two. The leader revoked all of a silent holder's claims in its group. And a refusal did not say which
lock had been revoked, so the mount gave up every lock that the change had carried, in any group.

**Fix.** Only claims that hide names are revoked together. A refusal names its lock, and the mount gives up that one.

**Cost.** Each lock or `O_EXCL` name of a dead machine costs its first taker 2 s, where one wait used to serve a whole group.

**Test.** `tests/system/test_mount_lock_files.py` and `tests/directory/locks_test.cc`.
