# `rm -rf` still emptied a linked library that had a link of its own

**Found by** the independent check of the fix for `rm -r` through a link.

**Symptom.** Removing a shot removed files of the library that was linked into it, if the library had a link to a deep
directory.

**Cause.** `rm` closes the directories far above it, and comes back up by `..`. The mount kept only whether the walk had
passed a link, so coming up out of the inner link looked like leaving the outer one.

**Fix.** It counts the links that the walk has passed.

**Cost.** None.

**Test.** `tests/system/test_mount_paths.py`.
