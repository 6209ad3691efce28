# `wick run --retries` doubles its output

**Found by** the outside check of release 0.1.0.

**Symptom.** `wick run --retries 1 -- COMMAND > FILE` left a failed attempt's output in front of the retry's, and exited
with 0.

**Cause.** Every attempt's output was passed on as it came.

**Fix.** Unless it goes to a terminal, the standard output of an attempt that could be retried is held until it succeeds
or turns out to be the last. If a retry by hand follows output that has gone out, the command fails. Skipping the part
that was already printed would keep it live, but would fail every job whose output varies.

**Cost.** With retries, a pipe gets standard output only at each task's end.

**Test.** tests/system/test_job_output.py.
