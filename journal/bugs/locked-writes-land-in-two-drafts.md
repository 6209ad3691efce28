# A line that was written under a lock is lost to an earlier truncation

**Found by** the independent check of a workstation's mount.

**Symptom.** A script with `exec >> log` emptied the log under its lock and wrote a line. Every call succeeded, and the log ended up empty.

**Cause.** Its descriptors were from before and after another machine's save, and so on two inodes. Each got a draft, and those were saved in any order.

**Fix.** Under a lock, one inode's draft is saved before the other gets one. Reads and edits through both [took another fix](holder-misses-its-own-writes.md).

**Cost.** A save at each change of descriptor, which a reader that takes no lock can see.

**Test.** `test_a_holders_changes_keep_their_order_through_an_old_and_a_new_descriptor` in `tests/system/test_mount_lock_files.py`.
