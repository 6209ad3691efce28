# An unlock left out what its holder had written through a mapping of another file

**Found by** the independent check of the mount.

**Symptom.** Two machines added to a mapped counter in turn under a lock file, and six additions gave three.

**Cause.** Linux was asked to send its changed pages only for the locked file, so the other looked saved.

**Fix.** An exclusive unlock asks for those of the holder's other open files too, if `/proc` shows them mapped or cannot tell.

**Cost.** A look at `/proc/PID/maps` for each exclusive unlock by a process that has another file open for reading and writing. A mapped
file loses its cached pages then.

**Test.** `test_an_unlock_publishes_what_its_holder_wrote_through_a_mapping_of_another_file` in `tests/system/test_mount_locks.py`.
