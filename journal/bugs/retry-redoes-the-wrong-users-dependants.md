# A retry redoes the wrong user's dependants

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** Bob retried Ann's render with `--dependants`. Her later job, for which he had no capability, ran again, and his own did not.

**Cause.** The order named the job's owner, since the call did not say who had made it.

**Fix.** The call carries the caller's run pass.

**Cost.** A call without a pass still means the owner's dependants. Refusing it broke workstations that are one release behind.

**Test.** `tests/run/retries_test.cc`
