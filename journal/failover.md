# Failing over in under a second

## The problem

No call may wait more than 1 s when a leader dies, and a new leader must first wait out the 400 ms cache leases of
the old one. That leaves a leader's lease of about 250 ms, on machines where a busy process can lose its core for
nearly as long.

## What was chosen

The new leader does not count the 400 ms from its election. Each vote says how long ago the voter's last promise to
a leader ran out, and every lease was backed by one of those voters. So the election runs inside the wait, and the
longest call is 651 to 653 ms for a kill, a pause and a partition alike, with or without 2% loss.

Heartbeats are acknowledged without waiting for the disk, so slow syncs cost no lease.

## What went wrong

- **Pauses.** A server that wakes late gives its timeouts the lost time back. At first that was capped at 250 ms, in
  case a heartbeat had already reset them. Pausing all five servers together for a second or more then caused an
  election in every group. The cap is now on the resulting deadline, not on the time added.
- **A stalled disk.** Handing the leadership over was not enough. Calls already admitted were waiting for the store,
  the server still answered pings, and so their callers waited out their whole timeout. The old leader now answers
  them `outcome_unknown` itself, and their kernels resend them to the successor.
- **Holding calls.** A server holds calls during an election so that they need not bounce between servers. With no
  majority it held them again and again, and callers were told that the server was slow when the truth was that the
  group was unavailable. It now holds calls only in the first second without a leader.
- **Every disk slow.** With syncs of 400 to 900 ms on all three servers, each leader in turn judged its own disk
  stalled and handed over, and calls ran out of time in the elections. A stalled leader now hands over only to a
  member that has had no wait over 200 ms in the last 3 s.

## From 650 ms to 330

### The problem

The 650 ms were two leases end to end. A leader that is cut off goes on granting 400 ms cache leases until its own
250 ms lease ends, and its successor cannot tell a dead leader from one that is cut off.

### The options

| Option | Verdict |
| --- | --- |
| The successor asks the holders to drop their caches | Not built. The holders would have to be replicated before each first grant. One silent holder brings the whole wait back, and the dead server is itself a holder: in its own groups and in all the others. Every holder would also have to take back what it had given Linux |
| Shorten both leases | Not built. 350 ms in all would leave about 125 for the leader's, and a busy machine holds a process up for longer than that |
| Count a cache lease from the last heartbeat that a majority answered | Chosen. The two leases then overlap, whatever the old leader does. It needs no message, and the leader's lease and the election times stay as they were, so false elections are no likelier |

The price is a shorter cache lease: 274 to 323 ms in place of 392, according to the age of the last heartbeat. A
lease in use is renewed about every 120 ms in place of 140, and Linux may keep a name for at most 160 ms in place of 196.

With five real servers, 2% loss and a 1 ms round trip, on a machine with a load average of about 50, the longest
call took 332 ms when leaders were killed and 344 ms when they were paused. When four of the five were killed and started
again, the last slow call ended 0.85 s after the start.

### Jobs paid more than once

In those runs the slowest jobs still took 755 and 814 ms. Their steps showed two causes.

- A call that was already waiting at the leader noticed the silence only after its next ping, 300 or 800 ms away.
- The dead server had led three groups. A job waited for the queue's new leader, and its processor then found the same
  server silent for a name group, which took another 150 ms although that group had long had a new leader.

More pings would have mended only the first, at a cost for every waiting node. Sessions already keep a question open at two
servers for changes of the map, so those now also answer when a group has a new leader.

## At full size

Those figures were for 14 processors. At 1,012 nodes the longest call was 1,646 ms. We suspected the push of new leaders, and
dead holders of bytes. It was mostly [the pacer](pacing.md#the-trial-was-a-trap), and then these:

- **Key exchanges.** Every session greeted the successor between its election and the end of the old leases, which is 60 ms.
  Members campaign in a fixed order, so the map now names the likely successor, and long-lived nodes keep a channel to it. In the
  simulator, with 250 clients, that alone took the longest call from 544 ms to 334, with 7 handshakes. It costs a channel for
  each node and group, and a ping every 30 s. Resuming a session with a ticket would need no idle channel, but changes the
  handshake's security, and was not built.
- **Channels that were opened ahead were forgotten.** They had only sent a hello, and a server keeps 4,096 of those. They now
  send one ping.
- **A new run leader probed the first 32 processors,** of which 85% were busy. It now probes those with a free slot.
- **The way back.** A leader that has been cut off gets its group back a second after it returns. Its clients' channels still
  had their probes backed off, so one lost packet cost 200 ms.

| 1,012 nodes at the peak, one run each | Longest call, ms | Jobs' p99, ms |
| --- | --- | --- |
| One machine, before | 1,646 | 2,149 |
| With the pacer mended and the successor's channel | 516 | 580 |
| With all of these | 485 at the first failover; 537 in the whole run | 509, against 375 with no fault |
| 22 machines, in between, calls from the processors' machines | 335 to 354 paused; 388 to 464 cut off; 440 to 527 killed | 1,381, and no lower with no fault |

What remains beyond 330 ms is mostly the successor working off 1,600 waiting calls on a busy machine. With 5,000 nodes on the same
machines, and no jobs, the longest calls were 0.8 to 1.5 s, and 3.2 s from one machine. That was not profiled.

**Most servers restart.** This was missed, and [the causes were found later](outages.md). On one machine the last slow call ended 5.2 and 6.9 s after the start, in two runs,
against 7.5 before. With 40 million files on separate machines, every group had a leader after about 2.5 s, and the last slow
call ended after 5.7 to 7.9 s. Starting the process took 0.7 to 2 s of that. The rest is a backlog of some 200,000 calls and a
handshake for each node and group. The profile of the callers was flat: 30% in `sendto` and 8% in X25519.

We had taken those runs for a gain on 0.1.0, without running it. In turns on one VM, it took 6.0, 6.6 and 5.8 s, and `3a82049` took
6.9, 9.4 and 6.8. We suspected the channels to successors, which add handshakes. On another VM, in turns, it took 7.9, 6.3 and 5.3 s with
them, and 5.7, 5.4 and 5.9 without. They cost 4% of the run's processor time, but the gap is within the spread, so they stay.

Reads could be answered from the election on, 60 ms sooner, if the new leader knew which names had changed lately. That was not
built: changes would still wait, and it touches the argument for promise 3.

A job that meets a failover pays its 330 ms on top of its usual overhead, so a p99 of 350 ms for jobs is out of this design's reach.
