# Ending an old mount's process unmounted the new mount

**Found by** the independent check of the operator's tools.

**Symptom.** After `unmount --lazy` and a new `mount`, a signal to the old process detached the new mount. Later files
went to the local disk.

**Cause.** The process detached whatever was on its folder's path.

**Fix.** It finds its own mount in the table by id and device, and detaches that only if nothing covers it.

**Cost.** None.

**Test.** `test_ending_an_unmounted_process_leaves_the_folders_next_mount` in `test_mount_posix.py`.
