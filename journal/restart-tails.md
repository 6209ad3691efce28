# Where a restart's seconds go

## The problem

After [the first work on outages](outages.md), calls were still slow for 3.8 to 5.05 s when eight servers of twelve restarted at the peak. The target is 3 s.
We logged every slow call's waits (for a server, for the pacer, for a resend, for the answer) on a quiet 32-core VM, beside the load generator's run queue.

| Seconds after the start | What happens |
| --- | --- |
| 0 to 1 | The servers start. Among 99 nodes that takes 0.3 to 0.6 s. Here every session greets them meanwhile, and idle cores fall from 17 to 5 |
| 0.6 to 1.4 | Elections, mostly within 0.2 s of the last start. The promises and leases run out during the start, so there was nothing to gain in consensus, and it is unchanged |
| 1 to 3 | Handshakes and the backlog. Servers' queues are 10 to 30 ms, but answers take 300 to 900 ms to be read. The generator runs on 1 or 2 cores while 8 to 10 of its threads wait |
| To 4 | A few calls lose one packet, and wait 400 ms to repeat it |
| To 5, in two runs of six | The queue's leader holds calls for up to 830 ms, with no queue |
| 0 to 2.5 more | The generator starts the calls that it had fallen behind with |

## What was changed

| Cause | Now | Gain by itself, in the simulator |
| --- | --- | --- |
| A leader that is elected again has the address that is in doubt. A question that came just afterwards waited 0.6 s for another | A doubt has an age, and any later election settles it | `bench_outages restart 250 1`, four seeds: 0.92 to 1.01 s became 0.65 to 0.76, with a first form of the rule |
| One late answer set the next request's timer to 400 ms | 100 ms, unless the server asks for gaps | That loss costs under 150 ms in place of 400 |
| The pacer measured a call's cost during the handshakes. Held calls then shared packets, so it never measured again | Such periods are left out | A load of 0.72 is asked for no gap, in place of 346 ms |
| It forgave bookings only under 40% busy, and with a mean wait under 1 ms, which a shared core seldom has | At 0.2 under the load that it allows, by the shortest wait | 300 ms after a burst the gap is 0, in place of 156 ms |
| It counted the backlog as demand | Calls that waited for a server are not counted | 1 to 3% of one server's recovery, which is within the spread |
| Each session heard of each restart | A watch rests for 150 to 300 ms after such news | 3 or 4 answers for a session, in place of 8 to 10 |
| A watch asked a starting server again after 1, 2, 4 ms and so on | After 200 ms | 2 or 3 calls in 300 ms, in place of about 9 |
| Each waiting call mapped its stack | 32 are mapped at once | In a test program with eight threads, 28% less system time |

## On a real machine

The 32-core VM, in turns. Both sides were one build, with the log of slow calls and a switch for the changes. This VM was slower than the earlier ones.

| `restart`, seed 1, 15 s | Before | After |
| --- | --- | --- |
| The last slow call ends, s | 8.0, 5.2, 5.7 | 4.8, 4.9, 4.0 |
| Jobs' p99, s | 5.5, 4.0, 4.2 | 3.1, 3.6, 3.0 |
| An experiment, with the generator's share of the cores twelve times as large, one run each, s | 8.3 | 4.9 |

Nothing failed. The target is missed, and the promise is kept narrowly.

Linux shares cores between sessions, and the generator's 1,012 callers are one session, while each node is another. We expected its starving to be all that remained. But with more cores
it only moved the limit: eleven servers had all but caught up by 2.3 s, and the one that leads both the queue and a busy name group stayed behind until 3.7 s, and paced until 4.9. Giving
the queue's leader no name group is the next thing to try.

## Failovers

The first six traced runs also paused the queue's leader, and killed and restarted the locate group's. Three had early forms of some of these changes.

| The longest call, ms | Before | With those |
| --- | --- | --- |
| The pause | 610, 450, 400 | 540, 380, 370 |
| The kill | 350, 310, 390 | 310, 400, 310 |
| That server's return | 500, 490, 310 | 430, 290, 320 |

Calls reached the successor after 240 to 280 ms, and had their answers 70 to 110 ms after sending. A return cost as much as a failure, probably because every session hears of it at once.

## What went wrong

- **Full-size runs on a busy machine** showed only that the generator starved, for up to 50 s.
- **A shorter longest gap while the demand seems to fit** made jobs 34 to 55 times slower in a real overload.
- **Counting a handshake as six calls' work** gave no clear gain in the simulator, and the worst real case of pacing had it.
- **A timer that shrinks with the age of the late answer** also applied to servers that really were behind. It took the dear calls' case in `tests/kernel/pacing_test.cc` from 1.69 to 2.04 times
  the usual p99, against a limit of 2. That margin is thin with or without these changes: on seven other seeds the ratio is now 1.8 to 4.1, and on five it was 1.9 to 4.2.
- **Remembering at the server who had been told of an election** left some of the tail. A question may be replaced while its answer is on the way.
