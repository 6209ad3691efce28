# `rm -rf` on a mount emptied a directory that it reached through a link

**Found by** the independent check of a studio's work.

**Symptom.** Removing a shot removed the files of the library that was linked into it. They stayed in the history.

**Cause.** Linux shows a link as a plain directory.

**Partly fixed.** A thread that opens a link while it has the parent open may remove nothing below it. `rm -r` of the
link itself, and programs that remove by whole paths, make the same calls as someone who works in a shared directory, so
they still empty it. Showing links as symlinks would hide shared directories from `cp -r`, `tar` and `find`.

**Cost.** `rm -r` of a tree with a link fails until the link is removed with `rmdir`.

**Test.** `tests/system/test_mount_paths.py`, with an expected failure for the rest.
