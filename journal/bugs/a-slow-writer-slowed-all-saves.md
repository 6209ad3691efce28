# A slow writer slowed everybody's saves

**Found by** an outside test of [slow ways in](../slow-ways-in.md), before that was released.

**How it showed.** After one save by a writer with 20 Mbit/s of its own, others' saves to idle servers of 1 Gbit/s took 3 to 16 times as long, for ten minutes.

**Cause.** A server took the queue at the writer's end for its own, and called its link slow. Only 3.5 MB within 200 ms ended that, which the window of a slow link never let a small save reach.

**Fix.** The other servers are witnesses: if their packets come promptly, the queue is the sender's. And what a slow link carries is counted over 20 ms, so that a fast one shows itself within one save.

**Cost.** A link that really is slow may be noticed up to 80 ms later. On a machine that is short of cores, late heartbeats can still make a link count as slow beside such a writer.

**Test.** `SlowWaysIn.AWriterWhoseOwnLinkIsSlowHoldsUpNoOther`.
