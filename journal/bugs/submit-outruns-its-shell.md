# `wick submit` dropped a pipeline's input if its shell was slow

**Found by** the independent review of the tests, as a test that failed once on a shared core.

**Symptom.** `slow | wick submit sh` ran nothing, with status 0 and no warning.

**Cause.** A shell closes its copy of the pipe only after it has forked the last stage. If the command looked first, it took the pipe for one that the shell reads too.

**Fix.** If the caller has the pipe open, the command lets it run until it sleeps or has had 50 ms of a core, and looks again. That also gives a caller that feeds the pipe its turn to write.

**Options that lost.** A second look after a fixed time only makes the race rarer. Waiting for sleep alone would hold the command up beside a caller that computes.

A full run of CI then showed the same race in a wrapper that makes the pipe itself, as Python's `subprocess` does: the command refused its input after 10 s. Wrappers are now given the same time to settle.

**Cost.** 50 ms beside such a caller, and at most 10 s beside one that is stopped.

**Test.** `test_nor_does_a_shell_that_is_slow_to_close_its_copy` in `tests/system/test_job_output.py`.
