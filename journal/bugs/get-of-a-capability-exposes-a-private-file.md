# `get` of a capability made a private file readable by all

**Found by** the independent check of the operator's tools.

**Symptom.** A local file of mode 600 had mode 644 after `wick get CAPABILITY` onto it.

**Cause.** A capability brings no mode, so the new file had the default. [The earlier
fix](get-through-a-symlink-exposes-a-private-file.md) covered only files behind symlinks.

**Fix.** The new file takes the old one's mode, and its owner and group where the user may set them. If the group cannot
be kept, the group's rights are dropped. Writing in place would have let a failed `get` leave a part of the file.

**Cost.** None.

**Test.** `test_a_file_that_a_capability_replaces_keeps_its_mode_and_owner` in `tests/system/test_walks.py`.
