# Under a range's lock, an edit through a second descriptor fails and goes stale

**Found by** the independent check of the mount.

**Symptom.** A process locked one record through one descriptor, and wrote it through another from a later version. Its unlock gave `ESTALE` once another machine had changed a different record.
That descriptor then read old records under fresh locks. With three descriptors in each of three processes, 435 of 476 confirmed increments were left. With one each, all were.

**Cause.** Only the inode that was locked records its edited ranges, so the other's draft cannot be merged. And a lock refreshes no other inode whose draft has failed.

**Why it is open.** Neither option was built.

| Option | What stands in its way |
| --- | --- |
| Record ranges on every open inode of the file | A merge changes a draft's version beneath the inodes that [follow it](holder-misses-its-own-writes.md), and a descriptor that is opened under the lock needs it too |
| Refuse the lock while the taker has a failed draft of the file | A draft remembers writers that have closed it, so their locks would fail for as long as a stranger kept it open |

**Test.** `test_another_machine_may_change_another_range_meanwhile` in `tests/system/test_mount_two_descriptors.py`, which is expected to fail.
