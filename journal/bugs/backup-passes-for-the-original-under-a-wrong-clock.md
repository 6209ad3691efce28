# A backup passed for the original if it was restored while the clock was behind

**Found by** the independent check of the operator's tools.

**Symptom.** Servers that were restored from a backup served its old names unasked, if the machines' clocks then showed a time before the backup.

**Cause.** A stamp whose modification time is ahead of its change time counts as the original, for file systems that keep no times of birth. Any lead did, and such a restore gives one.

**Fix.** The lead must be at most 10 s, which is more than a server ever sets.

**Cost.** None. A restore still passes if the wrong clock happens to show one of the 10 s before the backup's last stamp.

**Test.** `test_so_do_those_that_are_restored_while_the_clock_is_behind`, in `tests/system/test_restored_folders.py`. It moves the files' times, since it cannot set the clock.
`roll_back` in `old_disks.py` imitated a snapshot by a lead of 60 s, and now gives 9 s.
