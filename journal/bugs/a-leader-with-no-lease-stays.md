# A leader with no lease stayed

**Found by** an outside test of slow links. One TCP copy into a server delayed what it was sent by 300 ms, and its groups answered nothing for as long as the copy lasted.

**Cause.** A lease ends 211 ms after the last answered heartbeat was sent, but a leader stepped down only after 500 ms. Between the two it served nothing, and its heartbeats kept the others from electing anyone.

**Fix.** A leader that has had no lease for 1 s steps down, and leaves the next second's election to the others. Nobody hands a group to a member whose round trip is longer than a lease.

**What is left.** It cannot tell whether another would do better, so it steps down even if every link is that slow. Nothing could be served then in any case. That needs longer leases, which the voters must promise.

**Test.** `Raft.ALeaderWhoseAnswersComeTooLateForALeaseMakesWay`.
