# A program could not remove its own lock folder behind a link

**Found by** the independent check of the mount.

**Symptom.** `borg check LINK` ended with `EPERM`, and left `lock.exclusive` behind.

**Cause.** The [guard](../removing-links.md) noted what a process had made by its name. Borg makes its lock under another name, and renames it.

**Fix.** The guard notes serials.

**Cost.** None.

**Test.** `test_even_if_it_has_made_that_under_another_name` in `tests/system/test_mount_links.py`.
