# An unlock left out an inherited mapping or descriptor

**Found by** the independent check of locks in release 0.3.0.

**Symptom.** The next taker read the old bytes after a worker had stored into its parent's mapping, or a command under `flock` had written to a descriptor that the shell kept.

**Cause.** Only files that the holder had opened were searched for mappings. A child's close counted only if the file had two opens, and an inherited descriptor is the same open.

**Fix.** The unlock [asks who has a file](../who-holds-a-lock.md), and remembers what the takers had, since one that exits has nothing by then. Every close by a child that has written counts.

**Cost.** `(flock l cmd; more) > f` now publishes `f` at the unlock, if `cmd` wrote to it.

**Test.** `tests/system/test_mount_lock_heirs.py`.
