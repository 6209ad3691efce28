# `posix_fallocate` in a locked range made the save fail

**Found by** the independent check of a workstation's use after release 0.3.0.

**Symptom.** `close` gave `ESTALE` if another machine had written a different range.

**Cause.** Any change of size made the mount forget which ranges it had written.

**Fix.** Making the file longer keeps them, and the merge makes the other version as long.

**Cost.** None.

**Test.** `test_after_one_of_them_has_allocated_its_range` in `tests/system/test_mount_stale_pages.py`.
