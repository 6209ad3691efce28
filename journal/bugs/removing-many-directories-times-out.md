# `rm -r` of 1,024 subdirectories timed out on a slow network

**Found by** the independent check of the servers' core.

**Symptom.** With 25 ms of delay it ended after 32 s with an unknown outcome.

**Cause.** The plan asked each subdirectory's group in turn.

**Fix.** It asks 64 at once, and the removal takes 6 s.

**Cost.** None.

**Test.** `tests/directory/stalls_test.cc`.
