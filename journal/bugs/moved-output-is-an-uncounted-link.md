# A failed task left an uncounted name of a hard-linked output

**Found by** the independent check of the mount.

**Symptom.** After `mv o o.bak` and a failure, three names had a count of 2, and later two different files had one inode
number.

**Cause.** The moved file kept its number and count if it had other names, although the old name stayed.

**Fix.** It becomes a file of its own, as one without links already did.

**Cost.** It is no longer a hard link of the other names.

**Test.** `tests/system/test_moved_outputs.py`.
