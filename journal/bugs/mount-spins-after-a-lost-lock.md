# A mount spun for good after a lock was lost

**Found by** the independent check of the fixes for locks.

**Symptom.** After a cut of 3.5 s under a load of locks, `wick mount` used a whole core, and every call on it hung.

**Cause.** `Claimant::send_change` sent a change again after any `fenced`, as long as some lock was in use. But an operation
that is fenced already fails before it sends, so that turn neither waited nor changed anything.

**Fix.** A change is sent again only if the servers have named one of its locks as revoked, and that lock is then out of use.
The other loops in `src/mount` and `src/client` that try again were read for the same fault, and none was found.

**Cost.** None.

**Test.** `tests/system/test_mount_lock_files.py`, in which the mount did spin, and `tests/directory/locks_test.cc`.
