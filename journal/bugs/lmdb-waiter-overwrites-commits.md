# An LMDB program that waited for another machine overwrote its last commit

**Found by** the independent check of the mount.

**Symptom.** The waiter's first transaction had the number of the other's last, in about one round of six. No call failed.

**Cause.** LMDB writes its shared memory under a shared lock, and only an exclusive unlock published anything.

**Fix.** A process's last unlock of a file that it writes as memory publishes that file. Its death does not spoil the file if it holds a
shared `fcntl` lock.

**If the whole machine dies,** its memory is lost. A waiter went on from the older version, since LMDB sets the memory up afresh only if its
first try, for an exclusive lock, succeeds. Now the group stores the last lock that it has revoked on each file, and each reply to a lock request names it. If
that changes between an owner's failed try and the grant of its shared lock, the owner gets `EIO`.
Other waiters are not refused, because for most programs the last published version is the right one.

At first only the leader remembered that lock, so a failover let the waiter through. And the file had to be known as memory, which a holder that dies early has told nobody.
Storing that fact too would not have covered a file's first use, so the condition was dropped.

**Same as a local disk.** A program that makes no such try gets the last version that was synced, as after a power cut. The leader logs the revocation.

**Cost.** A commit at that unlock. `LockReply` has one more field, without which a mount refuses nobody. A waiting LMDB program fails to
open its database when the holder's machine dies, even if the memory was sound.

**Test.** `test_memory_that_is_written_under_a_shared_lock_is_published_at_the_unlock` in `tests/system/test_mount_locks.py`, the three
after it, and `tests/system/test_silent_writers.py`.
