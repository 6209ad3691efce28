# The retry timer

At 2% loss each way, 4% of calls lose a packet, so the retry timer is the p99.

## The choice

The smoothed round trip plus four deviations, with a margin of at least 400 µs, plus the time that the operation
usually takes. Each packet echoes its peer's clock, so handlers' time stays out of the round trip.

60,000 calls a second from 700 clients at 2% loss, three rounds each, on cores that other work was using:

| Timer | p99 in ms | Packets a call |
| --- | --- | --- |
| Measured, margin of 400 µs (chosen) | 0.54, 0.51, 3.5 | 2.07, 2.06, 2.16 |
| Measured, margin of 100 µs | 1.9, 3.2, 3.2 | 2.12, 2.19, 2.28 |
| Fixed at 1 ms (`retry-timer-fixed.patch`) | 1.1, 2.9, 3.8 | 2.06, 2.12, 2.17 |

A p99 near 3 ms is the other work, so the p99s of the smaller margin prove little; but it sent more packets in every
round. A fixed timer can never beat 1 ms, and cannot be safe: the bare UDP control, which has one and no budget,
collapsed to 34 packets a call and a p50 of over a second when its cores were disturbed.

On a quieter machine a margin of 120 µs again lost to 400: p99 1.04 ms against 0.57, with 2.10 packets a call against 2.06.

## What went wrong on the way

- **Long polls drained the retry budget.** Each draws one retry, to be told `working`, and earns only a quarter
  of one. A lost reply then took 40 ms to repair in the simulator. Such retries are now refunded.
- **Estimates never aged.** At the studio's peak about one job in 300 had a step of 300 ms or more. We guessed at
  quiet channels whose only samples came from the start-up burst. A simulator test showed that this could happen,
  and the excess now halves every 50 ms. Trusting the shortest of four samples failed that test, because the
  retries of one slow call give four slow samples; it takes 32. Outliers of 400 ms remained, and turned out to be
  in the lease table, so the guess explained part of it at most.
- **Suspecting a server after 30 ms was unstable.** In half of the peak runs, call p99 was over 600 ms. Any stall,
  even the client's own, sent every session to open channels to every follower, and the handshakes prolonged the
  stall. No group has a new leader within 400 ms anyway. We changed four things together: the wait is 150 ms, a
  late timer is not counted as silence, one follower is asked, and the load generator opens its channels before it
  starts. The next two runs had p99 of 0.68 and 0.84 ms.
- **Hellos were repeated every 5 ms at first.** When 700 processors started together, two servers spent 45% of
  their time sending welcomes again, and 13% on key exchange. The gap now triples.

## Quiet and new channels

A job's calls go on channels that have mostly been idle. There the first sample set the deviation to half the round trip, as in RFC 6298,
so a loss cost three more round trips. Simulated at 2% loss and a round trip of 1 ms, p99 in ms:

| Call | Before | After |
| --- | --- | --- |
| Small, idle channel | 4.1 | 2.5 |
| Small, new kernel | 5.1 | 4.0 |
| Small, just after a burst of 40 ms round trips | 178 | 2.5 |
| 64 KiB, new kernel | 7.3 | 5.6 |
| 1 MiB, idle channel (p50) | 3.6 | 3.0 |
| 4 MiB (p50; 3.7 on the wire) | 6.5 | 5.9 |
| 30 MiB (p50; 27.8 on the wire) | 30.6 | 30.0 |

These went in together: a first deviation of a sixteenth, a sample from the handshake at both ends, forgetting a burst at the first
quick sample, and an opening at 10 Gbit/s in place of 5. The burst's worst part was not the timer but a hold of 40 ms that outlived it.
We expected large replies to crawl through slow start, and they did not. At 25 Gbit/s, though, growth overflows a 2 MB queue, and
40% more bytes are sent than at 10.

Later, the probe for a lost tail was changed from the oldest chunk to the newest. The p98 of a reply of two chunks went from 3.4 ms to under 2.6.

## Smaller datagrams

Datagrams of 1,472 bytes were fragmented on a tunnel, and under loss that filled Linux's reassembly memory. All now fit an MTU of 1,280.
By arithmetic that costs 1.4% of a link, and 18% more packets; a burst is still one system call of 64 KB. Discovering each path's MTU
was passed over for that reason. The smaller size exposed a message's last few chunks waiting for room for a whole burst.

## Channels that are seldom used

At the studio's peak, 29% of the requests that servers received were copies, on one machine and on separate ones. A channel
there carries five calls a second, and forgets a queue in less time than that. So each call was timed as on an idle network.

A kernel now follows the delay of its replies over all its channels. It follows a quantile, so that one slow server does not
slow the repair of losses at the others. The first version counted a run of replies from one server too, and three tests of
quick repair after a burst caught it.

With fewer copies there were also fewer signs of life, and in the simulator an overloaded server's clients suspected it more
often: 37 handshakes, against a limit of 25. A server whose last answer was slow is now allowed a longer silence, which gave 1.

## Jitter

[At full size](where-the-time-goes-with-ranges.md), 28% of requests were still copies, and even a light load had one inquiry for four asks. We had put that down to queues. But the common delay was used
in place of the round trip, and not on top of it, so it did nothing unless jitter was most of a round trip. Inquiries and chunks' timers did not use it at all. And a timer that fired early counted as the loss of a large packet.

`tests/kernel/jitter_test.cc` sends 3,000 requests to 30 servers in turn, with round trips of 1.6 to 5.6 ms and no loss:

| | Before | After |
| --- | --- | --- |
| Requests that arrived twice | 779 | 61 |
| Inquiries | 1,639 | 31 |
| Falls to small packets, under calls of 8 KB | 367 | 0 |
