# A replaced server may never catch up under heavy writing

**Found by** the outside check of release 0.1.0, by reading. At 7 MB/s of writes to one group a blank server took nearly
three times as long, but did catch up.

**Symptom.** The server does not vote until the writing eases.

**Cause.** Leaders keep up to 384 MiB of log while a member copies a snapshot. If more is logged, it must start again.

**Fix.** No buffer is enough if writes outrun the copy, so `WriteBrake` slows the writers. Each time that the leader logs more
than it can keep for a member that is catching up, it halves the rate, and answers `busy` to clients beyond it. A sick member must
not stop a healthy group, so the rate never falls below 1 MiB a second. Upkeep, such as fences, is counted but never refused
or [charged](write-brake-starves-large-changes.md).

**Cost.** A group's writers are slowed while a member catches up, but only after 384 MiB have been logged meanwhile. The job queue
commits in order, so at the lowest rate all of it may wait 2 s behind a very large order.

**Fix, later.** A copy of over six minutes was still outrun at that rate: a member that caught up in 556 s with no writer had not after 30 minutes
beside one. Now the member fetches the log during its copy, and keeps that in its own store. Keeping it on the leader's disk would have let a sick
member fill a healthy server's, and be lost at each election.

**Test.** tests/replica/catching_up_test.cc.
