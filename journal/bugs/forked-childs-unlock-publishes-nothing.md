# A forked child's unlock published nothing

**Found by** the independent check of locks in release 0.3.0.

**Symptom.** A worker that shared its parent's `flock` wrote a table and unlocked. The next taker read the old bytes.

**Cause.** The lock knew only the processes that had taken it.

**Fix.** The unlocker counts as a taker. Linux names nobody when a lock ends with a close, so the mount also [asks who has a file](../who-holds-a-lock.md) at each process's first write to a file.

**Cost.** One look in `/proc` for each file that a process writes while somebody else holds an `flock` on the mount.

**Test.** `tests/system/test_mount_lock_heirs.py`.
