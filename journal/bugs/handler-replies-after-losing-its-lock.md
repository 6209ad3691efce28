# A handler replies after it has lost its lock

**Found by** the independent check of jobs. 0.3.0 has it too.

**Symptom.** A handler read two files under `flock` while its processor was cut off from the servers for 2.4 s. The lock's next holder changed both, and in 4 rounds of 30 callers got a mixture as a success.

**Cause.** By reading: only changes carry a lock's claim. The mount answers reads until it has noticed the loss, and a reply waits only for a check of the clock.

**Fix.** The processor notes each lock that the job uses while a handler runs. Before the reply leaves, it asks one name group whether any has been revoked, which all groups know before the lock goes to another.

**Options that lost.** The locks' lease is not enough, since a fenced attempt's lock [goes at once](lost-attempt-keeps-its-locks.md). Asking whether they are still on record fails calls whose lock was handed over in order.

**Cost.** One round trip for each reply during which the job used a lock.

**With a login of its own** a service replies past its mount, so that case stayed open until 0.6.0. The mount now reports each lock on a pipe before the taker has it, and the service asks the servers itself.
That costs two reads of an empty pipe for each call and mount.
At first a lost lock counted as in use until its file was closed, which silenced a service that keeps a database open. An outside test of the fix found that. The report now ends when the mount learns of the loss.

| Option that lost | Why |
| --- | --- |
| Asking the mount before each reply | A stopped mount would stop a service that never uses it |
| The notes in `/dev/shm` that commands read | They go at the unlock, which usually comes before the reply. A job cannot see them |
| Failing a reply if the port's lease has lapsed meanwhile | It misses a stopped mount, and fails handlers that took no lock |

**Test.** `UnderALock` and `WithALoginOfItsOwn` in `tests/system/test_replaced_instances.py`. They stage the loss, and not the mixed read.
