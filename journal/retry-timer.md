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
