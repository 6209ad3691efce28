# A remark about a job hid that its output was cut

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** `wick run` passed on 16 of 30 MB to a stalled reader, and exited with 0, if the job had also left a file in its
`/tmp`. A good retry failed because an earlier attempt's output had been cut.

**Cause.** The cut was reported only if the ending had no reason, which a success can have too. And it was noted for any
attempt.

**Fix.** The cut is added to the reason, and counts only for each task's last attempt.

**Cost.** None.

**Test.** `test_another_remark_does_not_hide_that_the_output_was_cut` in `tests/system/test_job_output.py` covers Python's
`wait`. The stalled reader takes over a minute, and was checked with the script that found it.
