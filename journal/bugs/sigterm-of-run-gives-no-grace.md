# SIGTERM to `wick run` gave a shell's child no grace

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** The shell died at once, and its child was killed while it was saving a checkpoint.

**Cause.** The keeper waited for the others only after `wick kill`. After any other fatal signal it killed them all.

**Fix.** Those who got SIGTERM or SIGHUP with the command have the job's grace period.

**Cost.** A job whose child ignores the signal ends that much later.

**Test.** `tests/system/test_filters.py`.
