# A mount whose clock was being slewed showed an old name

**Found by** an independent check of release 0.3.0, which ran one process's clock 8.3% slow, as chrony may by default.

**Symptom.** The mount lost its network, and gave the old bytes to an `open` that began up to 21 ms after another machine's save had returned. With a server's clock as much too fast, a processor also lost
all its tasks as "paused with its clock stopped".

**Cause.** Holders used 98% of every lease. The check for stopped clocks allowed for one time daemon, and not for two.

**Fix.** Holders use 11/13 of a lease, which allows for a slow holder beside a fast giver. A lost task's units are withheld for 40 s, and not 34.

**What stays.** Two clocks that drift apart by over a tenth still look like a stop. A margin of a fifth ended that, but then a cut of 2 s hid a real stop from
`StoppedClock.NoAttemptSucceedsOnAStaleName`. Losing a sound attempt is the lesser harm.

**Wrong guess.** A new leader discounted its voters' times by the same factor, which made failovers 35 ms longer. The holder's margin covers whichever clock times the wait, so the discount went.

**Option that lost.** `CLOCK_MONOTONIC_RAW` is never slewed, but it stands still in a suspend, and has no timers.

**Cost.** A cache lease lasts 279 ms instead of 323, and is renewed about a quarter more often. A leader's lasts 211 ms instead of 245. Failovers take as long as before.

**Test.** `LeasedFailover.ASlowHoldersLeaseEndsBeforeAFastLeaderHasWaitedItOut` and `SlewedClocks.AreNotTakenForAStop`.
