# `find shared -delete` was refused when `shared` was a link in the present directory

**Found by** the independent check of the fix for `rm -r` through a link.

**Symptom.** Every removal gave `EPERM`.

**Cause.** `find` keeps its starting directory open in order to return there. That passed for a walk which had come down
into the link.

**Fix.** A parent counts as part of a walk only once it has been listed.

**Cost.** None.

**Test.** `tests/system/test_mount_paths.py`.
