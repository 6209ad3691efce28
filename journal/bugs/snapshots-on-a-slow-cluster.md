# Every snapshot on a slow cluster failed its way up

**Found by** the outside check on a starved machine, where a save took 0.2 s. In three runs `create_snapshot` used up its 8 s with no fault to excuse it.

**Cause.** A round pauses all groups for at most 200 ms, and each failed round doubles that. A whole round put it back to 200 ms. So where three commits took longer, every snapshot began with up to three rounds
that could not succeed, and that held the writers up too.

**Fix.** After a whole round, the next may pause four times as long as that one took, within the same 200 ms to 1.6 s. A pause still ends as soon as its round does. The longer limit costs something only if a server
fails in the middle of a round, and only on a cluster that was slow already.

Seven snapshots were timed 2.2 s apart, beside one writer, with each packet delayed.

| Delay | A save | Before, in s | After |
| --- | --- | --- | --- |
| 20 to 40 ms | 0.2 s | 1.7, 1.7, 1.7, 1.7, 1.7, 1.8, 1.7 | 1.8, 0.9, 0.8, 0.9, 0.9, 0.9, 0.9 |
| 40 to 100 ms | 0.9 s | 16, 25, 10, 26, 15, 28, 10 | 10, 3.6, 15, 9.0, 3.3, 4.3, 7.5 |
| None, with 10% loss | Under 10 ms | 0.2 at most | 0.1 at most |

**What is left.** Where a round needs about 1.6 s, it still fails more often than not. A new leader of `names-0` starts again from 200 ms. A higher limit would hold writers up for longer in a failover, and was not tried.

**Test.** `Snapshots.OnASlowClusterOnlyTheFirstHasRoundsThatFail`.
