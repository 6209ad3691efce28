# A daemon wrote on after it had lost its lock

**Found by** the independent check of locks in release 0.3.0.

**Symptom.** A launcher took an `flock`, started a worker and ended. After another machine had taken the lock, the worker overwrote that machine's file.

**Cause.** The fence was a list of the takers' process ids, and nothing descended from those any more.

**Fix.** Before a process's first change, the mount [asks who has a file](../who-holds-a-lock.md): whether it or an ancestor has the locked one.

**Cost.** As for a child's unlock. A second daemon with its own open of the lock file, whose opener has ended too, is fenced with the first.

**Test.** `tests/system/test_mount_lock_heirs.py`.
