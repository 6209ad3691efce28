# A task that touched or appended to its output before reading it erased others' updates

**Found by** the independent check of jobs.

**Symptom.** Six frames ran `echo line >> out; sort -o out out`, or `touch out` and then an update under `flock`. All succeeded, and one line of six was left.

**Cause.** A touch, a new mode or an append makes a draft that still has the old version's bytes. Reading or moving a draft was not noted, so
the rewrite had no condition.

**Fix.** That now counts as a read of the version from which the draft began, or of the output's absence. Locks see such a draft too. Appends are
bound by it only under a named lock, since tasks that share a log and have scratch folders read their own lines.

**Cost.** Each open of such a draft for reading drops its cached pages.

**Test.** `test_a_read_binds_an_output_that_the_task_has_changed_already` in `tests/system/test_output_lock_files.py`.
