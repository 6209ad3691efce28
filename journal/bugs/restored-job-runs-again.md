# A job runs again after the servers have gone back

**Found by** reading the project's own known issues and limits.

**Symptom.** A job that was queued in a backup ran after the restore, although it had run or been killed since.

**Cause.** Its ending was given up with the rest.

**Fix.** An era records which groups may have lost changes. If the run group is one, its first leader pauses every unfinished job but the services.

**Cost.** Somebody must resume or kill each. Servers that go back unnoticed still run such a job, until a witness stops them.

**Test.** `test_a_job_that_has_run_since_does_not_run_again_by_itself` in `tests/system/test_going_back.py`.
