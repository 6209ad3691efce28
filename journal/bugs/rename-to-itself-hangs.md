# `rename(f, f)` hung a name for good

**Found by** the independent check of the mount.

**Symptom.** The call never returned if another machine saved the file meanwhile.

**Cause.** It took each inode's turn twice.

**Fix.** A rename onto the same name does nothing, by whichever paths.

**Cost.** None.

**Test.** `tests/system/test_mount_races.py`.
