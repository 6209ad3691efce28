# One daemon's lock publishes another's unfinished file

**Found by** reading the project's own records.

**Symptom.** Two daemons had each inherited their own open of a lock file, and one ran `flock` on its descriptor. The lock's end published half of the other's file.

**Cause.** The opener and the `flock` had both ended, so any orphan with that file was taken for a holder.

**Fix.** If the opener has ended, the asker's parent is a taker if it has the file. Two daemons are still confused if one's lock was taken before its parent ended.

**Cost.** A look at that parent's descriptors.

**Test.** `test_nor_does_another_orphans` in `tests/system/test_mount_lock_heirs.py`.
