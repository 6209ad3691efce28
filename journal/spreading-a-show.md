# Spreading a show over the groups

**The problem.** A new directory left its parent's group only on the top two levels, or in a parent with 128 names. `/shows/moth` is on the second, so a whole show lay in one group, and three shows used three
of twelve leaders. A directory never changes its group, so the choice is made at `mkdir`, before anybody knows what the folder will be. Names may not decide it.

## Rules that were modelled

A model of the rule alone built shows in the order in which `mkdir -p` does, and loaded their shots unevenly (Zipf, 0.6). The figures are the busiest of 12 groups' share, as a mean of ten runs.

| A folder also leaves if | `X/seq/shot`, no subfolders | With three | `X/shots/seq/shot`, 24 subfolders | `X/episodes/ep/seq/shot` | Shots whose `work` and `publish` part | `/usr/include`'s folders that leave |
| --- | --- | --- | --- | --- | --- | --- |
| Never | 100% | 100% | 100% | 100% | None | 0% |
| It is down to level 4 | 14% | 14% | 15% | 100% | None | 0% |
| It is down to level 5 | 13% | 11% | 12% | 25% | All at level 4 | 4% |
| It has 8 siblings | 46% | 32% | 23% | 38% | None | 11% |
| Its parent has 8 folders below it | 13% | 13% | 10% | 15% | Where `work` has 8 folders | 12% |
| 12 | 14% | 14% | 11% | 14% | Where `work` has 12 | 11% |
| 32 | 26% | 14% | 12% | 17% | Where `work` has 32 | 10% |
| **12, and 32 from level 4 on** | 14% | 14% | 12% | 17% | Where `work` has 32 | 10% |

No fixed depth suits all layouts. The size of the parent's tree does, because a sequence's first shot shows that it is a container. The leader counts when it plans the `mkdir`, and stops at that many folders or 256 names.
So no record changes, and shows from earlier releases spread as they grow. What exists stays where it is.

A job's folders are exempt. Their spare numbers are of the parent's group, and a commit elsewhere would be a round trip on the main job's path.

**It fails** for a show that is made strictly level by level, with fewer than 12 folders in each. A shot with more than 32 folders has its later departments in other groups, each of them whole.

## What it costs

`bench/names/show.py` on 12 servers with a round trip of 1 ms, on a quiet machine with 32 cores. Each cell has three runs, taken in turns. The rule was then 12 folders on every level, which split each of these shots of 19.

| | In one group | Spread |
| --- | --- | --- |
| The busiest server's share of the calls (Zipf, 0.8) | 100% | 12 to 15% |
| A warm job that publishes a folder, ms | 50 to 55 | 49 to 51 |
| `tar x` of Python's library, s | 9.4 to 9.7 | 10.0 to 11.1 |
| `git checkout-index` of it, s | 8.6 to 8.9 | 9.4 to 10.4 |
| Making a shot, ms | 89 to 99 | 117 to 124 |
| A first lookup in a shot, ms | 1.5 to 1.7 | 4.2 to 4.5 |
| The same on a new connection, ms | 9.8 to 12.3 | 18.2 to 20.8 |
| A rename within a department, ms | 6.5 to 7.5 | 8.1 to 8.7 |
| A rename between two, ms | 6.1 to 6.9 | 13.8 to 15.1 |

A cold lookup pays a round trip for each change of group, and a handshake if the group is new to the client. The last row was more than we had bargained for, so the threshold was raised to 32 where shots lie. Such shots now stay whole.
In one later run, on a busy machine, the busiest server had 15%, and a rename between departments took no longer than one within.

## How many groups

`bench_outages SCENARIO 250 SLOWNESS SEED GROUPS`, in ms. Slowness 4 stands for the peak.

| Name groups | 12 | 24 | 36 | 48 |
| --- | --- | --- | --- | --- |
| Most servers restart, at 4: until the last slow call ends | 815 to 970 | 1,438 to 1,606 | 1,435 to 1,510 | 1,670 to 1,722 |
| The same at 12 | 3,411 to 3,754 | | | 7,994 |
| A failover at 4: the longest call | 289 to 325 | 286 to 321 | 284 to 318 | 316 to 332 |
| The same at 16 | 347 to 680 | 930 to 2,212 | 287 to 473 | 302 to 333 |
| The same at 20 | 374 to 1,885 | | | 663 to 1,833 |

Each cell has two to four seeds, but the restart with 48 groups at 12 has one: the other ended at the simulator's limit on the work in one turn. We had expected 48 to win. They help a failover only in a narrow band of load, and
they double a restart, since a client has a channel for each group. So clusters are still founded with 12. Measure again once a client has one channel to each server.
