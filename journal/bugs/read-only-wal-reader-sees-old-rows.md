# A read-only SQLite connection in WAL mode missed commits

**Found by** the independent check of the mount.

**Symptom.** After a writer's checkpoint on the same mount, the reader counted fewer rows than before, with no error.

**Cause.** A writer that finds a reader gets a new inode, so the reader kept the old database. It locks that only once, and each later
lock, on `NAME-shm`, brought only that file up to date.

**Fix.** A writer that does not truncate shares the inode of a reader that holds an `fcntl` lock. In case the writer came before that lock,
each lock also refreshes the other files that its taker has locked.

**Cost.** A cached lookup for each such file at each lock.

**Test.** `tests/system/test_mount_locks.py`.
