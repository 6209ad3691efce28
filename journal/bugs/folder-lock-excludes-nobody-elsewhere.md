# A lock on a folder succeeds, but excludes nobody on other mounts

**Found by** reading the project's own records.

**Symptom.** Frames that counted under `flock FOLDER` lost updates.

**Cause.** `fuse_dir_operations` in Linux's `fs/fuse/dir.c` has neither `flock` nor `lock`, so Linux grants the lock by itself and sends no request. A FUSE server can neither share nor refuse it.

**Fix, for jobs.** The preloaded library follows a folder's `flock` with an `ioctl`, and the mount takes the lock as it does a file's. `fcntl` needs nothing, since a folder
cannot be opened for writing and so has only shared locks of that kind.

**Still open** on workstations and for static programs. The mount could read a folder's locks from `/proc` at the holder's next lookup, and take them then. That was not built:
`flock -n` would succeed and then hang, inside a lookup that holds up everybody's changes in that folder.

**Cost.** A call to the servers for such a lock.

**Test.** `tests/system/test_mount_deadlocks.py`, and an expected failure in `test_known_mount_bugs.py`.
