# Two files got one inode number, so `cmp` called them the same

**Found by** the independent check of a studio's work.

**Symptom.** It followed a restore, or a rename or hard link elsewhere while the file was being rewritten. A rival
creator's close also gave a locked file a new number, and so freed its lock.

**Cause.** Saves and restores stored a number that had been noted earlier.

**Fix.** The servers take the number from the file that is replaced, if it has no other name, and otherwise use a new
one.

**Cost.** A file that is restored after its removal has a new number.

**Test.** `tests/system/test_mount_saves.py`.
