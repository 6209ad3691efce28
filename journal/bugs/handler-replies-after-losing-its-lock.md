# A handler replies after it has lost its lock

**Found by** the independent check of jobs. 0.3.0 has it too.

**Symptom.** A handler read two files under `flock` while its processor was cut off from the servers for 2.4 s. The lock's next holder changed both, and in 4 rounds of 30 callers got a mixture as a success.

**Cause.** By reading: only changes carry a lock's claim. The mount answers reads until it has noticed the loss, and a reply waits only for a check of the clock.

**Open.** It has not been tried. A reply would have to wait until the job's locks are confirmed. Their lease is not enough, since a fenced attempt's lock [goes at once](lost-attempt-keeps-its-locks.md).

**Test.** None. It is a race between the mount's reads and its next confirmation, which no test has staged.
