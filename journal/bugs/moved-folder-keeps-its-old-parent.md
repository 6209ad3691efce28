# After a move elsewhere, `chmod .` did nothing, and `..` stays the old parent

**Found by** the independent check of the mount and the independent check of a studio's work.

**Symptom.** `chmod` through an open file or directory succeeded and changed nothing. `cat ../grade` reads the old
parent's file.

**Cause.** A missing name was taken for a removal. Linux resolves `..` from its own cache, without asking the mount.

**Partly fixed.** `chmod` finds the new name in the same directory, and otherwise gives `ESTALE`. A request that comes to a directory above the
caller's own, by a path with `..` in it, gets `ESTALE` if a directory between them has gone to another parent. That misses dots in a symlink's text or after a descriptor.
The right answer is open. Linux
moves a cached directory only when a program looks up its new path, which the mount cannot learn: a directory's
capability must not lead to its parent. Giving the old inode at that lookup was considered and not built. By Linux's
source, the move fails with `ESTALE` while any rename between directories holds its lock, including the caller's own.

**Cost.** Each request about a directory reads the caller's working directory from `/proc`. Such a `chmod` reads the name's history and up to 16 pages of the directory. One that keeps losing to new
versions of its file is made with no condition at its fifth try.

**Test.** `tests/system/test_mount_saves.py`, and an expected failure in `tests/system/test_mount_paths.py`.
