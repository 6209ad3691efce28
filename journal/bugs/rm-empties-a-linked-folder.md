# `rm -rf` on a mount emptied a directory that it reached through a link

**Found by** the independent check of a studio's work.

**Symptom.** Removing a shot, or `rm -rf shot/*`, removed the files of the library that was linked into it. They stayed
in the history.

**Cause.** Linux shows a link as a plain directory.

**Fix.** A thread that opens a link while it has the parent open may remove nothing below it. A program that is given the link itself, or
removes by whole paths, [has its removals undone](../removing-links.md). For a time a program called `rm` was refused there instead,
which helped neither `shutil.rmtree`, `find` nor `rsync`.

**Cost.** `rm -r` of a link, or of a tree with one, fails until the link is removed with `rmdir`.

**Test.** `tests/system/test_mount_paths.py` and `test_mount_links.py`.

**Wrong guesses.** `O_NOFOLLOW` looked like a way to tell `rm` from other programs, but `find` passes it too.
