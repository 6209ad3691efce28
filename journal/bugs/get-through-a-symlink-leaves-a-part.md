# `get` through a symlink left part of a file, and lost the mode

**Found by** the independent check of the operator's tools.

**Symptom.** Ctrl-C left the start of the new file in place of the old one. A private file arrived readable by all.

**Cause.** Everything but a plain file was written in place.

**Fix.** The link is followed, and the file behind it is replaced whole. Writing in place remains where a new file could
not stand in: for a device, a pipe, a descriptor such as `/dev/stdout`, a file with other hard links, and a folder that
cannot be written.

**Cost.** The file behind the link gets a new inode, as a plain name does.

**Test.** `test_so_does_one_through_a_symlink` and `test_a_file_keeps_its_mode_through_a_symlink` in `test_walks.py`.
