# Coming back from an outage

## The problem

After eight servers of twelve had restarted at the peak, calls were slow for 7 to 9 s, although every group had a leader within 2.
[We had blamed the handshakes](failover.md#at-full-size). A profile of a real restart gave X25519 only 1 to 2% of the time, and `sendto`
a third. The servers received 2.75 million packets and 407,000 repeated requests, for 720,000 calls.

`build/bench_outages` repeats the restart in the simulator, where servers are charged for each packet, request and handshake. With 250
nodes and servers 16 times slower than a fast core, it took 10.3 s, like the real one. Counting its packets by kind showed the causes.

## Causes, and what was done

| Cause | Now |
| --- | --- |
| A node's whole backlog went again and again to a server that had refused it | One call scouts, until one is served or the server is named |
| A channel carries four calls a second, and forgot a queue within 200 ms. So a server that was behind got each request, hello and ping five to ten times. The budget for resends was no help: a quarter of a node's calls is three times one server's share | A kernel remembers each server's last delay for a second, over all its channels |
| Pings and hellos that no call awaited were repeated after 1, 2, 4 ms and so on | After 40 ms |
| Each leaderless group had its own question, passing from server to server, and each answer carried the map in three packets | One question for all groups. The map omits the groups' ports if the caller has them |
| Each channel found a restart out for itself, by losing its backlog in it | One channel's hint ends all that are as old |
| Whichever member campaigned first won, and handed over a second later, so every client opened two channels | After an outage the preferred leader gets 120 ms to itself |
| Every waiting call woke 20 times a second to look at its route | Only the first in line does |
| Each ended call unmapped its stack, under a lock of the whole process: 1.4 s for the 128,000 of the load generator | One in 64 does |

## Figures

Seconds from the restart to the end of the last slow call, by `bench_outages restart 250 SLOWNESS`. Each is one seed, and who wins the
elections moves it by up to a second. The last two rows above cost nothing in the simulator.

| Slowness | 4 | 10 | 16 | Packets at 10, in the 5 s after the start; 180,000 are usual |
| --- | --- | --- | --- | --- |
| Before | 1.5 | 6.3 | 10.3 | 455,000 |
| Scouts, remembered delays and gentle probes | 2.7 | 3.1 | 6.8 | 288,000 |
| One question, and the short map | 1.7 | 3.3 | 4.9 | 277,000 |
| One hint for all channels | 1.2 | 3.9 | 5.5 | 270,000 |
| The preferred leader first | 1.0 | 3.3 | 5.0 | |

## Key exchanges

With the repeated packets gone, X25519 was 15% of the callers' time in a real restart, and 7% of the servers'. One operation takes 35 µs, and
each end did three.

| Option | Operations at a server, for a client's three channels | Verdict |
| --- | --- | --- |
| As it was | 9 | |
| One channel for all of a server's ports | 5, since each port must still be proved | Not built. Stamps, gaps, goodbyes and the choice of a shard all belong to a port |
| Tickets under the port's key | 0 | Not built. Whoever stole that key later could read what had been recorded |
| Ephemeral keys that last 10 s and remember their results | 4, or 5 if one channel is on another shard | Chosen. It has no new message, and nothing to fall back from. A client does one for each server and one for each port |

The simulator still charges each handshake in full.

## On a real machine

Three runs each, in turns, on a quiet 32-core VM with 1,012 nodes. All the changes above were in, and each run put one cluster through every row.

| | Before | After |
| --- | --- | --- |
| `restart`: the last slow call ends, s | 8.8, 7.1, 7.1 | 4.4, 3.8, 5.05 |
| Its calls' p99, s | 6.4, 5.2, 5.6 | 2.3, 2.1, 2.0 |
| `faults`: the longest call, ms | 518, 1,459, 507 | 470, 683, 743 |
| 700 processors are started together: all have joined; a job of 700 frames of `true` has ended, s | 3.9 to 4.3; 5.2 to 5.8 | 3.8 to 4.0; 5.3 to 5.9 |
| 10,000 `script` jobs a minute for 5 s, with no long tasks: p99, ms | 100, 77, 77 | 70, 75, 71 |
| With 300,000 calls a second too: thousands served | 172, 258, 189 | 266, 260, 269 |
| The jobs' p99 then, ms | 271, 488, 625 | 341, 308, 464 |

The restart's target of 3 s is missed. The processes take 0.8 s to start and every group has a leader by 1.2 s. For the next two seconds, 20 to 27 of the 32 cores
are busy, of which the callers have only 2 to 6. We take the rest for the waiting jobs and the processors' new channels, but did not profile it. [A later trace](restart-tails.md) accounts for them.
A failover gained nothing that three runs can show.

At five times the jobs, a `script` job cost the servers 37 core-ms, its processor's node 20, and 390 packets, with all upkeep and spinning counted in. The
busiest server's loop was half full. Each further call cost the servers 14 µs, its caller 25, and 1.8 packets. With both, that loop was three quarters
full and the machine had 25 to 28 cores busy, so the machine was the limit.

## 5,000 nodes

In the simulator, with 4,000 long tasks, there was no false election, and no turn of the queue's leader took over 35 ms of real time. So the elections
on separate machines remain unexplained, unless their hosts' stalls caused them. But a new leader of the queue repeated all 4,000 orders at once, each with a
locate query and a handshake. It now knows the addresses, and sends one each millisecond, newest first. And every session asked its next question of the map
just as the successor had its backlog; they now rest first.

With 500 nodes on servers ten times too slow, those two together took the longest job from 260 ms to 7 and halved the resends, and the longest call stayed at 332 ms.
With all 5,000 it was still 1.6 s. The two successors were saturated for a second, in which the cluster made 11,000 handshakes.

## What went wrong

- Slower probes first made the fast case worse. A leader that restarted and was elected again was never named to its clients, since its address
  was the one in doubt. It now is, which costs a leader that is only busy a ping.
- Calls that ended with a dead channel counted as refusals by the server at that address, and paused a route that had just been told of
  its new leader there.
- Giving the preferred leader its turn only when it had itself restarted gained nothing. Those that had stayed up lost just as often.
