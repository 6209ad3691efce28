# An unrelated program's log fails an unlock

**Found by** the independent check of a workstation's mount.

**Symptom.** SQLite reported an error for a row that it had committed, after another machine removed the folder of some other program's log.

**Cause.** An unlock saves every open log, and gave any of their refusals to the unlocker.

**Fix.** Only the holder's own logs, and those that its children have closed, can fail it so.

**Wrong guess.** That any log of a child is the holder's. A viewer that the holder had started then failed it in the same way.

**Cost.** None.

**Test.** `test_an_unlock_fails_for_its_holders_refused_log_but_not_for_a_strangers` in `tests/system/test_mount_lock_files.py`.
