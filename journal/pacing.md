# Pacing clients by class

## The problem

[The window](overload.md) kept an overloaded server working, but it aimed at a queue of 20 to 75 ms, in the socket, where Linux
serves in order of arrival. A job's calls waited there with everything else, ten times over.

`tests/kernel/pacing_test.cc` shows it in the simulator. A server is offered twice what it could serve one call to a packet, at 2%
loss and a round trip of 1 ms. A job is ten calls in a row, and usually has a p99 of 15 to 18 ms.

| Crowd | Window: job p99 | Crowd served | Pacing: job p99 | Crowd served |
| --- | --- | --- | --- | --- |
| 250 clients, cheap calls | 385 ms | 2.00 | 16 ms | 1.96 |
| 250 clients, dear calls | 2,913 ms | 0.88 | 26 ms | 0.75 |
| 5 clients | 227 ms | 1.85 | 18 ms | 1.01 |

More than 1 is served because held calls share packets. The last column is the price of a short queue.

## The choice

Credits as in Breakwater count calls in flight, and 1,000 clients with one credit each are already a queue of 15 ms. Going below one
needs the server to hand credits out unasked, which costs the packets that it lacks. That was reasoned, not built. A reply says instead how long
to wait before the next turn. The server books each call in a calendar that drains at the class's share, and the gap is how far ahead
the calendar is full. So it needs no count of its clients.

## What went wrong

- **The least wait of a period** was the first signal, as in CoDel. It never saw a server that reads its socket in long batches, since
  the last packet of each has not waited. The mean does.
- **Running at capacity** left the job's p99 at 60 to 262 ms. Random arrivals make a queue at any load near 1. At 0.7 of the capacity it
  was 17 to 30 ms, and 0.6 gave some margin.
- **The gap overshot** to 1.4 s where 0.3 was needed, because clients hear of it only with their replies. It now grows no faster than
  time passes, and a paced client waits for one turn's answer before the next.
- **Shrinking the calendar whenever a class was under half its share** made a cycle of about a second between an empty queue and one of 200 ms.
  It now shrinks only after 50 ms of an idle loop.
- **Calls dropped as too late were not counted as served.** Between real processes the estimate of capacity then fell from 30,000
  to 1,200 a second as the queue neared the callers' deadline.
- **It fired at the studio's peak,** on servers that were 25 to 55% busy, and jobs stalled for 5 to 14 s. No simulated test had large
  reads. Two late periods started it, bytes were booked against a capacity measured in small calls, and jobs were paced like the rest.
  Now the loop must be saturated for 100 ms, and jobs are paced only when they are the cause.
- **It still fired at the peak after that,** with overhead of 115 to 136 ms at p50 and up to 3.2 s at p99, on 1,012 nodes. A short
  stall started it, and a server whose usual load was near 0.6 of its measured capacity never drained its calendar again. We had
  suspected the recalls of claims. Pacing now begins with a trial of 600 ms at 0.9 of the capacity, repeated every 15 s, and the same
  runs gave 69 and about 210. It did not protect real jobs at twice the capacity: [their p99 was 7.5 s](targets-of-0.2.0.md).
- **A lost request held its whole channel** for up to 2 s after a storm of handshakes, since the turn waited for it and its timer had been
  set by the storm's round trips. A timer is now at most 200 ms, unless the path itself is longer.

## The trial was a trap

At 1,012 nodes a failover's longest call was 1,646 ms, where 0.1.0 had 640 to 770. We sampled every server's loop ten times a
second, beside the longest call of each tenth. The election was on time, but calls to the successor stayed 400 to 1,000 ms late
for three seconds, while its loop worked for only 60% of the time. With two groups it was 70 to 90% full. The trial of 600 ms
was too short to work off the failover's backlog, after which the server allowed 0.6 of its capacity, less than it was offered.

A server cannot see the calls that it holds back, so it cannot tell a load of 0.8 from one of 2. Now each request says how many
calls have begun on its channel since the last, in six spare bits. The server allows 0.9 while that demand would fit, and 0.6
only when it would not. What it is compared with took three tries, in `tests/kernel/pacing_test.cc`:

| The demand is compared with | Result |
| --- | --- |
| The present capacity | Cheap calls that are held share packets, so twice the load "fitted". Jobs' p99 was 68 ms, against a limit of 33 |
| That, divided by the calls in each packet | Dear calls gain little by sharing, so a load of 0.8 looked like 2.5, and calls timed out after a stall |
| The capacity measured while each call had its own packet (chosen) | Both pass |

## Light callers

The slowest jobs in that run were all `unpack`, and spent 1.3 to 2.7 s in `read`. A workstation's reads are background calls,
and its eighty lookups went on one channel, a turn at a time. The same thing had made the p99 of 7.5 s at twice the capacity.

A class for "the output of a job" would not have helped, since `wick run` and the mount that reads the output are different
sessions. More saved turns would have let a thousand steady callers all burst as an overload began. So a kernel is spared if it
is usually quiet, which is judged by how long it keeps calling as well as by how often.

- At first light callers also ignored refusals, and no longer shared packets on a slow path. Three existing tests caught that.
- Then, on separate machines, the eighty reads still took up to 15 s. The first calls had been held to share a packet, before
  any reply had asked for a gap, and so they stood in the paced queue after all. Light calls now have a queue of their own.

With both changes, `bench/studio/run.py overload` offered 711,000 calls a second and served 344,000. Jobs' p99 was 1,193 ms, against
7,500 before and 375 at the peak, and none failed. The generators and the jobs share the cores that the servers leave.

## What it costs

With no jobs to protect, it aims at a shorter queue than the window did and serves somewhat less. Real processes, offered three times the
peak, on a machine with a load of about 100, one round each, before the last two changes above:

| Share of the peak served | 10 µs handlers | 50 µs | 1 ms |
| --- | --- | --- | --- |
| Window | 102% | 91% | 89% |
| Pacing | 120% | 68% | 86% |

Other rounds on that machine gave from 2% to 118% for the window and 53% to 120% for pacing, so this needs a quiet machine.
