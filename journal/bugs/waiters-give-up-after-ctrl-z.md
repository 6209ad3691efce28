# `run` and `wait` give up after Ctrl-Z

**Found by** the outside check of release 0.1.0.

**Symptom.** Stopped for over 32 s, they said that healthy servers had not answered.

**Cause.** Each poll had one deadline, which passed while they were stopped.

**Fix.** A call that only reads is made again if it got no answer and its process was stopped meanwhile.

**Cost.** A timer each second while they wait.

**Test.** `test_waiters_that_were_stopped_for_longer_than_their_timeout_go_on` in tests/system/test_job_output.py.
