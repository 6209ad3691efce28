# Tests of caches and counts failed after a short stall

**Found by** running the system tests while their processes were stopped at random for up to 0.4 s, as on a busy
machine.

**Symptom.** `test_shared_index` missed names in the index, or counted 12,867 waits in place of under 200. `test_web`
waited in vain for a count of successes, and once saw a server as waiting in `wick top`. `test_prefetch` saw a wait for
a listed namesake.

**Cause.** The tests were wrong. A job goes without the index if its processor's leases take 50 ms to renew, and a delay
of 35 ms on the network shows that every time. A new leader empties caches and the pool's counts, and pausing the run
group's leader for 0.5 s shows that. One screen of `wick top` may fall into an election. The test of namesakes let two
sleeps of a second stand for the fetching.

**Fix.** A job that examines the index first checks that it has one, so the checks that a name is absent can no longer
pass on an empty file. A check of caches or counts begins again only if it failed and the servers' logs show an election
meanwhile. `wick top` is asked until the server is up. The test of namesakes waits for the cache to grow, and fails if
the folder is not listed.

**Cost.** None.

**Test.** `tests/system/test_shared_index.py`, `test_web.py` and `test_prefetch.py`.
