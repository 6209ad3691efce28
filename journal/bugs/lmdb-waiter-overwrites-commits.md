# An LMDB program that waited for another machine overwrote its last commit

**Found by** the independent check of the mount.

**Symptom.** The waiter's first transaction had the number of the other's last, in about one round of six. No call failed.

**Cause.** LMDB writes its shared memory under a shared lock, and only an exclusive unlock published anything.

**Fix.** A process's last unlock of a file that it writes as memory publishes that file. Its death does not spoil the file if it holds a
shared `fcntl` lock.

**Still open.** If the whole machine dies, its memory is lost. A waiter then goes on from the older version, since LMDB sets the memory up
afresh only if its first try for the lock succeeds. Refusing that waiter needs the servers to remember that a revoked lock was on memory,
which was not tried.

**Cost.** A commit at that unlock.

**Test.** `test_memory_that_is_written_under_a_shared_lock_is_published_at_the_unlock` in `tests/system/test_mount_locks.py`, and the three
after it, of which the last is expected to fail.
