# A read-only SQLite connection misses its own task's commits

**Found by** the independent check of the fixes to declared outputs.

**Symptom.** With `--output db`, a connection that was opened with `mode=ro` before the task's first write counts 0 rows
where there is 1.

**Cause.** By reading, a lock brings an open file up to date from the saved entry, and never from the draft that the job
holds back.

**Open.** No fix has been tried.

**Cost.** None.

**Test.** `test_a_tasks_reader_sees_what_it_commits_to_a_declared_database` in `tests/system/test_output_races.py`,
which is expected to fail.
