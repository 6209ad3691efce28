# A killed writer's second open left an empty file

**Found by** a check of the fixes to the mount, which saw it once.

**Symptom.** A writer opened a file twice, emptied it through the second descriptor, closed that, and was killed. The good version was gone.

**Cause.** Staging found two. A lone `ftruncate` beside another opener was published at its release, as for the `truncate` command, even if that
opener was the same process. And a dying process shows no descriptors before its closes arrive, so another machine's change took the version of an
earlier close for finished.

**Fix.** A truncation by a process that has opened the file again is a part of its draft. A writer that is exiting still counts as having the file
open.

**Cost.** Such a truncation, to any size, appears only at that process's last close or `fsync`, as its writes do.

**Test.** `test_nor_does_its_own_second_open` in `tests/system/open_files.py`, and `test_a_dying_writer_has_not_closed_its_file` in
`tests/system/test_mount_hidden_ends.py`.
