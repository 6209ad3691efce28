# Draining cut a service's calls off

**Found by** the independent check of release 0.3.0.

**Symptom.** `wick drain` ended every call that a service had in progress as "outcome unknown". Planned changes are promised to fail none.

**Cause.** SIGTERM came while the port still took calls, and a service written as in the manual dies of it.

**Fix.** The processor first gives the command's ports up, and sends the signal once their calls have been answered, or half the grace period has passed.

**Cost.** A busy service gets its signal at least 0.3 s later.

**Test.** `tests/system/test_pool_services.py`.
