# `rm -rf` on a mount emptied a directory that it reached through a link

**Found by** the independent check of a studio's work.

**Symptom.** Removing a shot, or `rm -rf shot/*`, removed the files of the library that was linked into it. They stayed
in the history.

**Cause.** Linux shows a link as a plain directory.

**Partly fixed.** A thread that opens a link while it has the parent open may remove nothing below it, and neither may
`rm` in a link that it is given. Other programs that are given the link still empty it, and no mount can prevent that.
Under `strace`, `find LINK -delete` makes the same calls up to its last as `find LINK -name X -delete`, which must work
in a shared directory. `rsync --delete` removes by whole paths, as anybody does who works there. Showing links as
symlinks would hide shared directories from `cp -r`, `tar` and `find`.

**Cost.** `rm -r` of a link, or of a tree with one, fails until the link is removed with `rmdir`. Opening a link as a
directory reads one file in /proc.

**Test.** `tests/system/test_mount_paths.py`, with an expected failure for the rest.

**Wrong guesses.** `O_NOFOLLOW` looked like a way to tell `rm` from other programs, but `find` passes it too.
