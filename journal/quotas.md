# Quotas

**The problem.** One runaway checkpoint could fill the disks for everybody, and finding it took a walk of the whole name space. A show lies in many groups, so no one group can count it.

Only the chosen options were built.

## Counting

| Option | Verdict |
| --- | --- |
| Update every ancestor in the change's own commit | It makes each save a transaction across groups |
| Recount a changed directory in the background | Nothing on the path of a save, but a folder of 100,000 frames is read again four times a second |
| A hook in the one function that writes entries | The sweeper, forgetting and snapshots write history and copies by themselves |
| **A wrapper round the transaction, as snapshots have** | Chosen. It sees every write, and one cursor then does for an upgrade and for a recovery |

Each receiver could have committed reports as they came. With all twelve groups busy that is up to 13 commits for each group in each period, so a receiver keeps them for its own next round.

## Enforcing

| Option | Verdict |
| --- | --- |
| Label each directory with its tree | Moving a folder would then take a commit for each directory below it |
| Each leader keeps asking about the ancestors of its busy directories | It costs calls on a cluster with no quota at all, and a writer who pauses between large saves always finds the answer expired |
| **Tell all leaders which trees are full, and climb only then** | Chosen. With no full tree a change looks at one small map |

An unknown part of the way is asked for at once, and not in the background. Otherwise one save into each folder would always pass, and the overshoot would have no bound.

## What it costs

Callgrind counted 200 saves of a small file, half of them over an earlier one, on three simulated servers. These are thousands of instructions for each save on each member.

| Applying it, in all | Of which the directory's machine | Of which counting its writes | Storing the tally | The rounds that pass it up |
| --- | --- | --- | --- | --- |
| 129 | 66 | 13.8 | 3.0 | 2.2 |

So totals make applying a save a sixth dearer. At [five times the peak](five-times.md#tracing-it) they took 0.5% of the first loops' time, and guards and the check for a full tree under 0.1%. That was left as it is.

`bench/programs/round_trips.py --far-ms 40` ran twice in turns against `f472f1b2`, which has neither shows nor totals and was built without optimization. The machine was very busy, so a count is good only to about one.
The jobs were the founder's, and so in no show.

| Round trips | `true` | `gcc` | `gzip` | `sort` | `split` | `rsync` | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 10.0, 7.6 | 13.6, 11.8 | 13.2, 11.8 | 10.8, 11.3 | 11.0, 11.4 | 24.2, 24.3 | 13.8, 13.0 |
| After | 8.8, 9.0 | 13.0, 13.2 | 12.3, 12.9 | 11.7, 11.1 | 12.1, 11.1 | 25.2, 23.2 | 13.8, 13.4 |

**One round trip had crept into the main job.** A move between folders without `d` compares their retentions, and climbed to the root for both. So a job that published a folder waited for each other group above its shot, unless
the leader had asked within the last minute. Now two ways that meet within the group, with no retention on either, end the comparison. In the simulator such a move takes 4 round trips, as with `d`, where it took 5.

## Wrong guesses

- **That a snapshot's copy can simply be added.** The history has the same version for a day, so every removal would count twice. And copies are made in all trees, so a `mv` anywhere would too.
- **That a moved folder can report to its new parent at once.** The old branch may be more groups away from the common top, so the tree would count it twice and refuse its writers. It now waits a second.
- **That retention concerns only the sweeper.** `restore --at` took the cluster's retention as proof that the history was whole, and would have rebuilt a tree without the versions that had expired early.
- **That only a lead can end history early.** An artist could move a folder into a scratch tree with a short retention. Such a move now needs `d`.
- **That the servers' own links can be refused like any other.** Putting a moved file back is part of fencing an attempt, which would then never have ended.

Versions that share chunks count in full, as `wick du` always had it. Charging only what a successor has not borrowed would be fairer to logs, but an entry does not say how much that is.
