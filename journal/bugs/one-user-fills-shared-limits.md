# One user fills the queue, a processor or the port of the run service

**Found by** the outside check of release 0.1.0.

**Symptom.** After one user's 20 million paused tasks, 256 processes or 4,096 segments, everybody got `no_space`. With
33,000 waits open, another user's job took 18 s.

**Cause.** Only totals were counted, and idle waits could take every place at the port.

**Fix.** Past each limit there is a quarter as much again for users who hold under a thirty-second of it. Retrying a
finished job needs room too. At most three quarters of the port's places go to waits; others are answered at once, and
the client pauses before it asks again.

**Cost.** A node may hold a quarter more than before. Past 19,660 waiters, news can be 2 s late.

**Test.** `Shares.*` in tests/run/shares_test.cc.
