# An LMDB program that waited for another machine overwrote its last commit

**Found by** the independent check of the mount.

**Symptom.** The waiter's first transaction had the number of the other's last, in about one round of six. No call failed.

**Cause.** LMDB writes its shared memory under a shared lock, and only an exclusive unlock published anything.

**Fix.** A process's last unlock of a file that it writes as memory publishes that file. Its death does not spoil the file if it holds a
shared `fcntl` lock.

**If the whole machine dies,** its memory is lost. A waiter went on from the older version, since LMDB sets the memory up afresh only if its
first try, for an exclusive lock, succeeds. Now each reply to a lock request names the last lock that the leader has revoked on the file. If
that changes between an owner's failed try and the grant of its shared lock, and the file is known to be memory, the owner gets `EIO`.
Other waiters are not refused, because for most programs the last published version is the right one.

**Still open.** A program that makes no such try gets the older version. So does LMDB if the leader changes between the revocation and its
own grant, or if the holder died before it had told the waiter that the file is memory. Closing those gaps needs both facts in the stored
claim, and a record that outlives it.

**Cost.** A commit at that unlock. `LockReply` has one more field, without which a mount refuses nobody. A waiting LMDB program fails to
open its database when the holder's machine dies, even if the memory was sound.

**Test.** `test_memory_that_is_written_under_a_shared_lock_is_published_at_the_unlock` in `tests/system/test_mount_locks.py`, and the four
after it, of which the last is expected to fail.
