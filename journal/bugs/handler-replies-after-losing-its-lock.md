# A handler replies after it has lost its lock

**Found by** the independent check of jobs. 0.3.0 has it too.

**Symptom.** A handler read two files under `flock` while its processor was cut off from the servers for 2.4 s. The lock's next holder changed both, and in 4 rounds of 30 callers got a mixture as a success.

**Cause.** By reading: only changes carry a lock's claim. The mount answers reads until it has noticed the loss, and a reply waits only for a check of the clock.

**Fix.** The processor notes each lock that the job uses while a handler runs. Before the reply leaves, it asks one name group whether any has been revoked, which all groups know before the lock goes to another.

**Options that lost.** The locks' lease is not enough, since a fenced attempt's lock [goes at once](lost-attempt-keeps-its-locks.md). Asking whether they are still on record fails calls whose lock was handed over in order.

**Cost.** One round trip for each reply during which the job used a lock.

**Open.** A service with a login of its own replies past its mount.

**Test.** `UnderALock` in `tests/system/test_replaced_instances.py`. It stages the loss, and not the mixed read.
