# The outside check failed in continuous integration

**Found by** continuous integration.

**Symptom.** `system.promises` failed on an earlier state of release 0.2.0.

**Cause.** Three things. A holder that had lost its lock still published its edits. On full disks, a job's later output was
shown although an earlier change had failed. And the check counted a dependant's runs wrongly when its first run had failed.

**Fix.** [Operations are fenced while they wait](../claims.md#a-change-that-outlived-its-lock), [nothing follows a lost
change](../lost-claims.md#output-after-a-failed-save), and the count was corrected. [The check's
journal](../outside-check.md#making-the-short-check-steady) has the runs that showed each cause. The first two have staged
tests. The check draws its faults at random, so passing runs cannot rule a rare failure out. The report that failover at full
size looked worse has not been examined again.

**Cost.** None measured.

**Test.** `test_an_unlock_that_is_under_way_when_its_lock_is_lost_changes_nothing` in `tests/system/test_mount_locks.py`, and
`tests/system/test_mount_behind.py`.
