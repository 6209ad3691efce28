# A task that runs across a restore succeeds without its files

**Found by** the independent check of the operator's tools.

**Symptom.** It had synced eight files, of which the restore took four. `wick wait` gave 0, and its dependant ran on half the input.

**Cause.** The new leader took over every attempt whose processor still ran.

**Fix.** After a recovery that may have lost changes of any name group, the first leader ends every attempt as lost, whatever its processor reports. The independent check of this fix found the same in spawned processes, which now end as lost if any recovery came while they ran.

**Cost.** Running tasks and services are retried or fail after such a recovery, even those that had saved nothing.

**Test.** `test_a_task_that_runs_on_does_not_succeed_without_what_it_saved` in `tests/system/test_going_back.py`.
