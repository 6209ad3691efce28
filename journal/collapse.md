# The collapse after a failover

## The problem

`bench/studio/run.py faults` collapsed in two runs of four, both on a machine that was short of processor time: up to
133 jobs failed, and the cluster did not catch up while the load lasted. It had
[happened on separate machines](separate-machines.md) too.

On 10 cores it came at the first try. One leader was paused for 3 s, and 18 s of load took two minutes. We sampled each
server's socket every second. Within two seconds of the pause all twelve had a queue, within four all were full at 16 MB,
and the logs showed 115 changes of leader. The servers spent 41% of their time in `sendto`, and handlers hardly appeared.
The busiest function outside Linux was X25519.

## The mechanism

1. A client that heard nothing from a leader for 150 ms opened a channel to the next server, and then the next. It did
   so for each of the 14 groups, since a channel is to a port. With 2,000 sessions that is up to 336,000 key exchanges.
2. It then probed every silent one five times a second. So an outage offered many times the usual load.
3. That made more servers late by 150 ms, which sent more clients searching.
4. The replicas' own messages waited in the same sockets. Once the queue was longer than a lease, no group had a leader,
   and every client searched for every group.

The simulator could not show this, because packets cost nothing there. `Machine::charge_for_work` now gives them a
price. With 250 clients and half-busy servers, one pause took the packets from 36,000 a second to 250,000, and next to no call
was answered for the remaining nine seconds, seven of them after the pause had ended. `tests/cluster/overload_test.cc`
keeps that case.

## What was tried

| In that simulation | After the pause |
| --- | --- |
| As it was | No call answered |
| Clients ask one server who leads, and do not search | Still growing worse after 5 s: resends alone filled the sockets |
| [A window for each channel, and a queue of their own for the replicas](overload.md), but clients search (`collapse-search.patch`) | Every call still timing out 3 s later |
| Both (chosen) | Only the successor's calls were late, and it caught up when the pause ended |

With both, a leader that is only busy causes no handshake at all, and a real failover one for each client: 275 for 250
clients, against 604 with the search.

We first meant to ration the search instead. Any ration that finds a leader within a second still lets every session
open several channels a second while servers are slow. Pushing each change of leader through the map's watch was passed
over too: it wakes every session for every group, and short commands keep no watch.

## Then the successor fell behind alone

The real run no longer collapsed, but its longest call was 1.8 to 5.7 s on a busy machine, always at the new leader of
the job queue. We blamed its key exchanges, about 1,700, and moved crowds of them off the loop. The longest call was then still
2.0 to 2.7 s.

Counting its packets by length showed the rest. It had greeted all 700 processors at once. Their answers waited in its
own socket, so it asked again: 2,341 welcomes in a quarter of a second, and then 7,000 pongs a second. Now:

- a server adds its own socket's delay to its retry timers;
- a ping that was already waiting when the last one was answered gets no answer, and pings back off twice as fast;
- a new leader probes 32 processors at a time, and their pulses bring the rest.

These went in together. On the same 10 cores no job failed and the longest call was 1.2 s. On five, about half of what the
load needs, calls queued for up to 24 s, but nothing failed and only the silenced leaders changed.

## The 3 s calls

Every run, good or bad, had shown calls of over 3 s. They were the benchmark's own, sent from the address of the server
that it had cut off. It now names the nodes whose calls took longest.

## A full port

In a check at 1,012 nodes, one group stayed seconds behind for over a minute after an outage, with 131,000 calls waiting
for it. A port takes 32,768 at once, and it refused the rest with a plain `busy`. That slows only the refused call, and
the channel even took the quick answer for a sign of health. A full port now refuses as a backlog does, which pauses the channel.

In the simulator, 20,000 calls to a port with room for 2,000 took 1,234,000 packets and 574,000 refusals before, and take
17,700 and 40,000 now, in the same time. Smaller trials with real processes did not collapse either way, since their
clients could not ask fast enough.

That was not the whole of it. In the next such spell the slow servers had under 3,000 stacks, took in 20,000 to 40,000
packets a second, and served only 3,000 to 9,000 calls. Handlers got 0.5 ms in each turn of the loop, however long its 256
packets had taken. They now get as long as the rest of the turn took, up to 8 ms. With 2,100 real clients of ten calls each, 2%
loss and half a busy core for the server, the medians of three rounds went from 10,600 to 17,700 calls a second, and from 4.2 to
1.7 packets a call.

## Adding groups at the peak

[One check](outside-check.md#the-last-check-of-030) saw calls go unanswered for 12 s after two name groups were added. `bench_outages growth 120 SLOWNESS 1` stages a harsher order: eight servers of twelve pause for 3 s, and the
groups and a processor are added as they resume. These are single runs, and no call failed in any.

| Slowness | The last slow call ends, s | The same with no groups added |
| --- | --- | --- |
| 16 | 1.2 | 1.3 |
| 24 | 2.1 | 3.4 |
| 32, or about a quarter of a core each | 5.7 | 3.3 |

So the stall was not reproduced, and adding groups made no consistent difference. With a quarter of a core, which is what the check's worst server had, there is little slack: an early form of [bypasses](bypasses.md) added
some handshakes, and the same run then stayed behind until its load ended. A small extra load may therefore be cause enough, but that is a guess.
