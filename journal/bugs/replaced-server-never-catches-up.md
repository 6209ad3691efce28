# A replaced server may never catch up under heavy writing

**Found by** the outside check of release 0.1.0, by reading. At 7 MB/s of writes to one group a blank server took nearly
three times as long, but did catch up.

**Symptom.** The server does not vote until the writing eases.

**Cause.** Leaders keep up to 384 MiB of log while a member copies a snapshot. If more is logged, it must start again.

**Why it is open.** No buffer is enough if writes outrun the copy, so the only fix is to slow the writers. That lets one
sick member throttle a healthy group, and must not hold back fences or revocations. The stall has been shown only in the
simulator, with limits a hundred times smaller, so that risk was not taken.

**Cost.** The group has one sound member fewer meanwhile.

**Test.** `CatchingUp.ABlankMemberDoesSoThoughWritesOutrunItsCopy` in `tests/replica`, expected to fail.
