# A killed service came back after a restore

**Found by** the independent check of jobs, as a lead.

**Symptom.** It had been killed after the backup, and started again by itself, although `wick recover` had said that unfinished jobs are paused.

**Cause.** [That pause](restored-job-runs-again.md) left services out.

**Fix.** They are paused too.

**Cost.** After such a recovery, a service that has ended stays down until `wick resume`.

**Test.** `test_nor_does_a_service_that_was_killed` in `tests/system/test_going_back.py`.
