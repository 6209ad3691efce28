# A process keeps a revoked segment

**Found by** the outside check of release 0.1.0.

**Symptom.** It went on reading and writing the segment after `revoke` had returned.

**Cause.** The capability was checked only when the process was made.

**Fix.** Nothing can take a mapping away, so `revoke` kills the processes that were given the segment, and returns once
they have exited.

**Cost.** The owner's own processes are killed too.

**Test.** `Control.RevokingASegmentKillsTheProcessesThatHaveIt`.
