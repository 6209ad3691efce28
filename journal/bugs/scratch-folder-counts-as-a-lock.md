# Frames with scratch folders failed if they shared an output

**Found by** the independent check of [the fix for lock files](lock-file-does-not-guard-an-output.md).

**Symptom.** Frames used `mktemp -d` in the name space, and wrote one new status file or appended to a log that they opened with `a+`. All but
one failed with 125, and lost their own frames too.

**Cause.** Any name that was made exclusively and then removed counted as a lock file, under which even finding no output bound the task.
And [an open counted as a read](open-counts-as-reading-an-output.md).

**Fix.** An output that the task has not read is never bound by a lock file, as in release 0.1.0. Nor is an append to an empty file, or one
whose task read the output only before it made the name.

**Cost.** Tasks that create one output under a real lock file lose each other's updates again, [unless it is called a lock](new-output-ignores-a-lock-file.md).

**Test.** `test_a_scratch_folder_binds_no_output_that_was_not_read` in `tests/system/test_output_races.py`.

**Wrong guesses.** No rule tells a lock from a scratch folder. Both are made and removed by the same calls, names are only a habit, and tasks that
take turns never meet at the lock. The mount also sees the same lookup whether a missing output was to be read or created.

**Ended** by [the rule for outputs and locks](../outputs-and-locks.md), which replaced that fix. A name is a lock if another takes it too.
`tests/system/test_output_brackets.py` tries each kind of lock.
