# `wick submit -- sh < script` did nothing, and succeeded

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** The job had an empty input.

**Cause.** `submit` never read its own.

**Fix.** It passes on a file that is at its start, without moving the offset, and a pipe that is not also its parent's input.

**Wrong guess.** A warning came first, which scripts do not see. Then a pipe was consumed, and an independent check showed that under `runuser` this ate a loop's list. It is now only copied.

**Open.** A pipe that comes through a wrapper, as in `echo x | timeout 9 wick submit sh`, looks like a loop's list. It still gets only the warning.

**Cost.** 0.2 s if the caller leaves a pipe open and writes nothing, as `ssh` does. A file of over 1 MiB is refused.

**Test.** The last seven of `tests/system/test_job_output.py`.
