# A lock on a name that another machine has reserved hangs, and then fails

**Found by** the independent check of a workstation's mount.

**Symptom.** While one machine had a new file open with `O_EXCL`, another's `flock` of that name took 30 s and gave `EIO`. If the other had saved first, the creator's gave `EEXIST`.

**Cause.** A new file is named before it is locked. The reservation refused that, and there was no winner's file to take instead.

**Fix.** After half a second the file is saved as at a close, which passes a reservation. A creator whose reservation still stands then takes that file.

**Cost.** That half second.

**Test.** `test_an_idle_exclusive_creator_and_a_plain_one_lock_the_same_file` in `tests/system/test_mount_lock_files.py`.
