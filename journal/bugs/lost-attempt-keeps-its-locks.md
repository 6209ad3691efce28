# A lost attempt kept its locks

**Found by** the independent check of the promises.

**Symptom.** The manual's service was back 5.4 s after its processor's death, and 2 s later for each further lock. Behind a cut link it took 30 s.

**Cause.** Each lock was recalled from the lost attempt, which was silent for 2 s, or answered that it kept the lock.

**Fix.** A lock records its attempt's fence. Once that has been raised, the lock is revoked as soon as it is wanted.

**Cost.** A lost attempt with `--network` that is still running may act outside the name space while another has its lock. It could do so after 2 s of silence anyway.

**Test.** `tests/run/fenced_locks_test.cc`.
