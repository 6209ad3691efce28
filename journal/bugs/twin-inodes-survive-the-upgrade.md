# Two files that 0.1.0 gave one inode number keep it

**Found by** the independent check of the upgrade.

**Symptom.** `cmp` called two different files the same, and they shared their locks.

**Cause.** Release 0.1.0 restored an old version with its stored inode number, even if a later version had taken that
number to another name. The fix for that helps only new restores.

**Fix.** Open, and not attempted. The two entries may be in different name groups, so finding them takes a walk of the
whole name space. The changelog says how to give one a fresh number.

**Cost.** None.

**Test.** None.
