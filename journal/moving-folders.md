# Moving folders without a lock

**The problem.** A move to another parent took one lock for the whole cluster, and held it for three commits and a read. That allowed 25 to 100 moves a second. With 1,000 callers
on a sound cluster up to 61% timed out. A queue made the wait fair, but no shorter. A studio publishes a folder in each job, at 170 jobs a second at five times its peak.

## Options

| Option | Why not |
| --- | --- |
| Batch the moves under the lock | Every move would still need `names-0`, and one silent coordinator would stop all the others |
| No lock for a folder without subfolders | It needs a count in every record, and is wrong by itself. A mover of X into the empty D has read D's ancestors, D then moves under X while it is still empty, and the first move commits |
| No lock if one group has the common ancestor | It does nothing once a show is spread, and it has to respect the moves that do take the lock |
| Shared holds on the destination's ancestors | Right, but two commits in each group of the chain, and every move of a show would write in the group of its top |
| **Announce the folder, then read the ancestors** | Chosen. The ancestors are only read |

It is the rule of Dekker's flags. Take a cycle at the moment at which it closes, and the move on it that was announced last. When that one read its ancestors, every other directory
of the cycle was announced or had its final parent, and stayed so. The mover therefore met an announcement, or climbed the cycle to itself. The order of the reads does not matter, so all groups are asked at once.

A step in another group was held already, which is an announcement. In the coordinator's own group a held step would have turned one commit into five, so that announcement is in the leader's memory.
It must not outlive the leader: one that lost its group and won it back could otherwise log a command whose announcement its stand-in never showed. Hence `CommitOptions::term`.

## What the argument showed

- **A refusal needs two climbs.** The parents are read at different times, so one climb can find a chain that never was, and refuse a legal move as a cycle. The lock had hidden that.
- **A restore is a move too,** if it brings a removed directory back under another parent. It took no lock, so in 0.4.0 it could have closed a cycle. We did not stage that.
- **If both of two crossed movers withdraw, they can meet for ever.** So a mover waits for an ancestor with a higher number, and gives way to a lower one.

## The test

Rings of two to four folders move into each other at once, under failovers, loss and snapshots. The first version missed the planted bug that ignores the leader's memory: neighbours in its rings were always in different groups,
so one of them always had a held step. With most of the folders in one group, every seed catches both bugs.

A rolling upgrade from the real 0.4.0 under such rings made 3,853 moves, refused 786, and left `fsck` clean.

## Figures

In the simulator, with a round trip of 1 ms and 2% loss, 1,000 callers make three moves each in 58 ms. It charges nothing for processors, so that shows only that nothing queues.

`wick bench names` on 12 servers with that network, on a quiet machine with 32 cores. Each cell has three runs, taken in turns. No call failed without the lock.

| | With the lock | Without |
| --- | --- | --- |
| 1,000 callers, within their shots: moves a second | 123 to 125 | 37,982 to 47,112 |
| The longest, ms | 8,079 to 8,490 | 164 to 408 |
| 1,000 callers, between groups: moves a second | The run had not ended after 15 s | 14,331 to 17,673 |
| The longest, ms | | 223 to 388 |
| One caller, within a shot: the median, ms | 8.6 to 11.0 | 3.5 to 5.8 |
| One caller, between groups | 15.3 to 18.0 | 13.6 to 14.7 |
