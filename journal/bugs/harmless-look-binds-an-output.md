# A look that a task makes no use of binds its declared output

**Found by** the independent check of the fixes for [new outputs under a lock file](new-output-ignores-a-lock-file.md)
and [symlinks](symlinked-output-escapes-the-guards.md).

**Symptom.** Frames that only appended to a new log with Python's `WatchedFileHandler`, each under a lock file of its
own, failed with 125. So did frames that read a file by its name, and then replaced a declared symlink that led to it.
Both passed before those fixes.

**Cause.** That handler calls `stat` before each record, just as a program does that writes a header only into an empty
log. And Linux follows a symlink from its cache, so the mount cannot see by which name a file was reached.

**Cost.** Such tasks need `--retries`.

**Test.** `test_or_if_the_task_examines_the_log_under_a_lock_of_its_own` in tests/system/test_output_lock_files.py and
`test_but_reading_its_target_by_name_does_not` in test_output_races.py.

**Ended** by [the rule for outputs and locks](../outputs-and-locks.md), except under a lock that another takes too. There an idle look equals one that matters.
