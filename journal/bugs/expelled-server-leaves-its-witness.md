# An expelled server leaves its witness in memory

**Found by** looking at `/dev/shm` after servers had been removed.

**Symptom.** Each left a file `wick-witness-*` until the machine restarted.

**Cause.** Only the files of folders that had been deleted were removed, and an expelled server's folder stays.

**Fix.** Marking a node as expelled removes its file. That of a deleted folder still goes when a server next starts, after an hour.

**Cost.** None.

**Test.** `Leaving` in `tests/system/test_old_disks.py`.
