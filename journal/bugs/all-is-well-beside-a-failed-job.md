# The dashboard said "All is well" beside a failed job

**Symptom.** A long job failed behind 50 newer ones. Its row went, and the top line stayed green. `wick top` did the same.

**Cause.** Ended jobs were listed only by number, and no failure counted as a trouble.

**Fix.** The run group lists failed jobs by the time of their end, and a sample reads the first 50. Those of the last 24 hours are troubles, as are shown jobs that go on with failed tasks.

**Options that lost.** A search by state reads every newer job: 120,000 for each hour at the peak. Remembering the unfinished jobs between samples misses what failed before `wick top` started. A list in the leader's memory goes at each election.

**Cost.** Two more keys for each failed job, and one more call for each sample. A job that failed before the cluster spoke version 6 shows only among the newest 50.

**Test.** `Trouble` in `tests/system/test_web.py`.
