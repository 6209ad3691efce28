# A mount leaked memory for each listing, and space for each dropped draft

**Found by** the independent check of the mount.

**Symptom.** It grew by 2 KB for each directory listed. A killed writer's bytes stayed on the servers for as long as the
mount lasted.

**Cause.** `.` and `..` were given inodes, which Linux never forgets. A dropped draft lived as long as its inode.

**Fix.** Those two get none, and a draft that will never be published is let go with its last handle. Its unfinished
version stays in the history until that ends.

**Cost.** None.

**Test.** `tests/system/test_mount_reading.py`.
