# Replacing a service's instance

**The problem.** 0.4.0 had a successor wait for every handler of the older instance, because [45 of 957 seats were lost](bugs/moved-service-loses-acknowledged-state.md) when both wrote one ledger.
With 32 handlers busy for 25 s, nobody was answered for that long, against the fifth promise. And a paused instance says nothing, so it was not awaited, and its late save still replaced its successor's.

**The rule.** Wait 3 s, raise a fence, and then serve. The 3 s are what the promise leaves after a fence's commit, a cache lease and a caller's pause between tries.

| What to fence | Verdict |
| --- | --- |
| The older instance's whole attempt | Lost. It does nothing outside the pool, and ends a successor that is in the same attempt |
| A lock's id, derived from the key and the epoch | Lost. It needs no new field, but stores a record for each move for ever, and after a recovery the epochs to revoke are millions |
| A fence for each port, raised to the newest epoch | Chosen. It is one record for each port, and new groups and recovered ones copy it as they do the attempts' |

**Whose changes.** Attributing by connection alone misses a handler that opens its own, and by thread alone misses a worker behind a queue. So both count. Where a successor shares the connection or the
job, nothing but the thread tells them apart, and the newer one's changes must pass. Outside a job the fence comes off when `serve` returns: otherwise a program that had once lost a port could never save again.

**A wrong first draft** put the fence on when the instance began to serve. A successor in the same attempt then raised it while the job's mount still carried the older epoch, which would have failed the job for a line of its log. It goes on at registration.

**Mounts** are clients of their own. Leaving a workstation's out would have brought the lost seats back for any slow handler that opens files, so the instance tells its mounts by an `ioctl`.
That replaced a first version's two messages to the gateway. A workstation's mount puts the fence only in the changes of that process and its descendants. At first it took the newest epoch among the ancestors, and the test,
whose successor was the older instance's parent, saw ten changes of eleven pass. The nearest ancestor counts now.

**No wait at all** but the lease would have let `FinishingInstances` go. It stays, because instances of 0.4.0 carry no fence, and because a handler that is about to finish should not fail.
Its reports are now kept for each epoch, so a lost attempt's cannot hide a live instance's.

**Cost.** A takeover after a crash or a pause makes one commit in each name group, and waits while any has no leader. A clean one costs nothing more.

**Commands** that a handler starts are clients of their own too, and at first were neither awaited nor refused. An environment variable would reach them, but setting one is unsafe among threads, and it would outlast `serve`.
So an instance leaves a note in `/dev/shm`, as a mount does for a lock, and a descendant's changes carry the fence of its nearest ancestor for each port. The note has the process's time of birth, since a killed one leaves it behind.

**A lost attempt's calls.** A generated stub has only a kernel, and its body is the user's message, so a field in each request would have missed services in C++. The epoch goes in the request's envelope instead, which covers the queue too.

**Tests.** `tests/locate/replaced_instances_test.cc`, and `test_replaced_instances.py`, `test_service_handlers.py` and `test_own_logins.py` in `tests/system`.
