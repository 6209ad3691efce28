# A retry redoes the wrong user's dependants

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** Bob retried Ann's render with `--dependants`. Her later job, for which he had no capability, ran again, and his own did not.

**Cause.** The order named the job's owner, since the call did not say who had made it.

**Fix.** The call carries the caller's run pass.

**Wrong guesses.** Refusing a call without that pass broke workstations of 0.3.0, and taking it for the owner's left the bug to them. Every call already shows a pass to be
admitted, and that now decides.

**Cost.** None.

**Test.** `tests/run/retries_test.cc`
