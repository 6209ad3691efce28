# A task that backs up its output before replacing it can erase another's update

**Found by** the independent check of jobs.

**Symptom.** Frames read an output with no lock, work, and run `cp out out.bak`, `mv -b` or `diff` before they put their version in place. All succeed,
and the updates that came during the work are lost.

**Cause.** With no lock, the version that was read last is the one that may be replaced.

**Open.** Binding the first read would mend it. But a frame that reads a list when it starts, and reads it again to update it when it ends, makes the
same calls, and all but one of those would fail after their whole render. `test_a_task_succeeds_if_it_undoes_nothing_that_it_built_on` requires that
they succeed. The program that loses here loses on a local disk too, and under any lock its first read counts.

**Cost.** None.

**Test.** `test_a_second_look_does_not_free_a_task_from_the_first` in `tests/system/test_output_lock_files.py`, which is expected to fail.
