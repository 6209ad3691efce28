# New folders lack their parent's set-group-id bit

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** After `chmod g+s shots`, a folder made there had mode 755 and not 2755.

**Cause.** Linux leaves it to the file system to pass the bit on.

**Fix.** The mount's `mkdir` does, and so do `wick mkdir` and Python's if the parent is given by a path.

**Cost.** A lookup of the parent's mode, usually in the node's cache.

**Test.** `test_a_new_directory_has_its_parents_set_group_id_bit` in `tests/system/test_mount_paths.py`.
