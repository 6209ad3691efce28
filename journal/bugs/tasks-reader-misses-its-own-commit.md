# A read-only SQLite connection misses its own task's commits

**Found by** the independent check of the fixes to declared outputs.

**Symptom.** With `--output db`, a connection that was opened with `mode=ro` before the task's first write counts 0 rows
where there is 1.

**Cause.** A lock brought an open file up to date from the saved entry, and never from the draft that the job
held back.

**Fix.** A lock on an output that the job is editing makes the reader's inode follow that draft, from which its bytes and size then come.

**Cost.** Each of that reader's locks drops its cached pages.

**Test.** `test_a_tasks_reader_sees_what_it_commits_to_a_declared_database` in `tests/system/test_output_races.py`,
and the test after it.

**Wrong guesses.** Giving the writer the reader's inode would change the bytes under readers that take no lock.
