# Failovers and restarts on separate machines

**The question.** On one machine the load starves the servers, so it cannot say what a failover and a mass restart take, at the peak or at five times it. Twelve servers need machines of their own.
The load has no frames, so 32 machines can make it.

## How it was measured

`bench/table/run.py measure --frames-times 0` ran at `930cdeaf` on 44 virtual machines of 8 cores: 12 servers, 6 with 300 workstations, and 26 with 700 processors. The network lost 2% each way, and a round trip took about 2 ms.
Each case ran once, for 8 to 16 s. The hosts stole 10 to 26% of the cores' time, and up to two thirds of some machines'. The short jobs were two thirds of all, as when the rest are frames.

| | The peak | Five times it |
| --- | --- | --- |
| Calls a second; jobs a minute | 60,000; 1,333 | 300,000; 6,667 |
| A machine's longest call in a second before the fault, ms: the median machine; the worst | 65 to 73; 230 to 280 | 670 to 5,500; 8,500 to 9,700 |
| The queue's leader, which led a name group too, is killed. The longest call then | **373; 635** | Lost among the others |
| Eight servers are killed, and started a second later. The longest call then | 2,281; 2,536 | 3,668; 9,874 |
| From their start to the last call of over 350 ms, as it began | **1.0 s; 1.3 s** | Never, in the 11 s that were left |
| Failures | None | No job. After the restart, the generator held back 1% of the calls |

**At the peak, a restart meets its target of 3 s.** The 4.2 to 5.3 s on [one machine](restart-tails.md) are mostly the load's own starving. So we did not build the quiet start, which would put off the scrub and the audit,
nor give the queue's leader no name group. These servers held almost no data, though. A failover meets its 450 ms on the median machine only.

**Five times the peak is served, but slowly, even with no fault.** A call's p50 was 14 to 25 ms, and its p99 over 4 s. A short job's were 0.6 to 1.2 s, and over 8 s.

## What stands in the way

In the run with the kill, three servers got 1.1 million of the 1.3 million repeated requests, and one of them asked for gaps. Their shards answered only 24 to 46% of the requests with a reused reply, where the others' answered 65 to 80%.
So their first loops had two to three times the others' work. We suspect that they led the groups with the jobs' folders, where changes keep ending the shards' warrants, but that was [the lesser cause](#tracing-it).
The servers also sent 118,000 packets by bypasses, though no link was cut.

## On one machine

`bench/studio/run.py untuned --seconds 10` and `restart --seconds 12`, three times in turns on a quiet 32-core machine. The later commit has mates, the shared link, moves without a lock and shared environments.

| | `852477c7` | `f472f1b2` |
| --- | --- | --- |
| Untuned programs' overhead, p50 ms | 58, 62, 57 | 62, 58, 61 |
| The control's | 16, 21, 17 | 17, 17, 17 |
| Their p99 | 161, 204, 191 | 198, 239, 188 |
| The control's | 122, 150, 143 | 135, 153, 133 |
| A restart, s | 4.7, 5.3, 4.4 | 4.2, 4.5, 4.5 |

## Tracing it

**The question.** Which work fills the first loops of those three servers, and does the network itself carry 300,000 calls a second? One machine cannot make that load, so the same 44 are profiled under calls alone, and under calls and jobs.
Each run is `measure --times 5 --frames-times 0 --seconds 16`, at `90f9c263`, with `perf` on the servers. So there were 6,667 jobs a minute, not 10,000. Two sets of machines were used.

**The load was uneven because the hosts were.** The first set's hosts stole 25% of the servers' cores on average, and up to 55% of one's. Even the peak had a p99 of 1.9 s there, and the worst server then was the most robbed, with no job's folder.
The second set's stole 11%, and the same program served five times the peak with a p99 of 80 ms.

| ms | Calls: p50 | p90 | p99 | Jobs' overhead: p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| First set: the peak | 5 | 51 | 1,900 | 170 | 1,700 |
| Five times the calls, with no jobs | 8 | 54 | 200 | | |
| Five times the jobs, with few calls | 6 | 56 | 660 | 150 | 3,600 |
| Five times both; 0.5% of the calls were not sent | 28 | 2,600 | 8,300 | 5,100 | 20,000 |
| Second set: five times both | 4 | 17 | 80 | 120 | 460 |
| The same with all the changes below, twice; the first was the cluster's first run | 5, 5 | 29, 20 | 140, 93 | 190, 140 | 700, 1,100 |
| The peak, with them | 2 | 6 | 16 | 55 | 320 |
| A bare UDP echo of 60,000 a second; the median machine | 1.3 | | 5 | | |
| Of 300,000 | 2.0 | | 14 | | |

**So the target of twice the peak's p99 is missed,** at 50 to 140 ms against 16. A bare echo misses it too. The machines' packets pass through one thread of a tunnel, which the profiles found running for 66 to 99% of the time on the servers.
No first loop ran for more than 56% of the time on the second set, and there were next to no bypasses.

### Why a slow server collapses

1. A packet that is over 50 ms late resets what the server knows of that client's clock, so the next prompt one [casts doubt on the server's own](stopped-clocks.md). Late heartbeats also let the leader's lease lapse.
2. In either state the shards reused nothing. So the first loop, which usually gets a sixth of the requests, got them all just when it was short of time.
3. There a doubted call takes a thread and waits. Without a lease it is refused, and comes again. The worst server had 6,600 more stacks afterwards.
4. Then it asks for gaps, which hold back all of a client's background calls, even those that a shard could answer. That makes the seconds.

To compare designs we starved four of the second set's servers alike. Each was stopped for 30 to 110 ms at a time, for a third of the run, and its first loop shared a core with a spinning program. That left the loop a sixth of a core.

| Each row adds to the last | Thousands of requests on first loops | Calls: p90 ms | p99 | Not starved: requests; p99 |
| --- | --- | --- | --- | --- |
| Before | 1,540, 1,663, 1,429 | 1,900, 390, 590 | 7,000, 4,600, 5,700 | 830; 80 |
| Wake only the calls that can go on | 1,457 | 500 | 9,900 | 855; 67 |
| **A call whose reply is kept waits on its shard,** for up to 150 ms | 936 | 110 | 9,700 | 785; 50 |
| **131,072 cells on the change board,** not 16,384 | 854, 881, 847 | 74, 170, 61 | 810, 7,200, 3,500 | 761, 741; 140, 93 |

The two in bold were kept. They take 44% of the requests off the first loops, and bring p90 down to the length of the stops. **They do not mend p99,** nor the jobs, whose p99 was 13 to 18 s in every starved run.
A starved loop is still overloaded by the rest, and step 4 follows. The next design to try is a gap that applies only to calls which need the first loop.

On the first set, one run with only a board of 524,288 cells had 2,038,000 such requests against 2,794,000, and a p99 of 2,900 ms. The larger board costs 1 MB for each group that a server leads. The wait may cost a popular read up to 150 ms where a leader has lost its followers but not its clients.

**Wrong guesses.** We expected changes to be ending the warrants, but that is under a tenth of the first loops' requests. And about a quarter of the worst server's loop went on waking every waiting call at each packet from another server.
[Mending that](five-times-fewer-wakings.patch) showed no gain: the starved servers spent under 4% on it, and in six simulated outages it saved from nothing to 15% of the wakings. So it was left out, though the two later rows were measured with it.

**A first loop's other work is flat.** On three busy ones, waking the shards was 9%, reading the state 8%, and applying changes 6%.
