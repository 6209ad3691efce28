# A file stays unwritable after its other hard link has been removed

**Found by** the independent check of the mount.

**Symptom.** One job made a local `git clone` and another removed it. Writing or `chmod` of the originals then gave `EPERM` on every mount.

**Cause.** Nothing leads from one name of a file to the others, so a mount lowers the count only if it has seen them all. A file whose count is
above 1 is never changed in place.

**Still open.** A true count needs the servers to record a file's names, which changes the stored format. These smaller ways were weighed,
and none was built:

- Allowing the write would leave a name that does exist with the old bytes, in silence.
- The mount that made the link could notice that the other name has gone. But it cannot tell a removal from a rename.
- The file's references could be counted. But a removed name keeps its reference in the history, and a reference is only a number.
- The remover could search for the other names. That has no bound, and they may be where it has no capability.

**Test.** `test_a_file_can_be_written_once_its_link_has_been_removed_elsewhere` in `tests/system/test_mount_posix.py`, which is expected to fail.
