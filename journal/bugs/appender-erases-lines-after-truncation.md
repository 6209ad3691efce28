# Once its log had been emptied, an appender erased other machines' lines

**Found by** the independent check of the mount.

**Symptom.** After `: > log`, every save of a running logger replaced the file. A machine that had once truncated a file
likewise erased another's locked range.

**Cause.** The draft stayed marked as truncated after that had been saved.

**Fix.** Each save starts the draft afresh. Only edits through a descriptor that truncated it go on replacing, and not
under range locks.

**Cost.** None.

**Test.** `tests/system/test_mount_one_draft.py` and `tests/system/test_mount_saves.py`.
