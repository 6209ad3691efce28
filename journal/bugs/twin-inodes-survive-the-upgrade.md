# Two files that 0.1.0 gave one inode number keep it

**Found by** the independent check of the upgrade.

**Symptom.** `cmp` called two different files the same, and they shared their locks.

**Cause.** Release 0.1.0 restored an old version with its stored inode number, even if a later version had taken that
number to another name. The fix for that helps only new restores.

**Fix.** The two entries may be in different name groups, so finding them all would take a walk of the whole name space. But a
program that compares them has just looked both up. So a mount remembers where it has lately seen each number. If it finds one at a
second name while the first still has it, that file gets another `st_ino` on this mount.

A job's index, and the names that are handed to Linux ahead of time, went round that check. Now the index has each number at one name
only, and that name keeps it. The second is left to a lookup.

Locks belong to the stored number, and one that only some machines had changed would let two of them hold one file's lock. So
[`wick fsck --renumber`](../link-counts.md) changes the stored numbers once, after the upgrade.

**Cost.** The first lookup of a file that has been renamed also looks up its old name. A processor keeps a table of its index's files.

**Test.** `tests/system/test_mount_reading.py`.
