# Rate control for bulk

Random loss must not slow a transfer, and 100 senders must share a link. Each round trip, the window becomes what
was delivered, scaled so that the queue would be 1.5 ms (since then, [0.6 ms](bulk-cores.md)), plus two chunks.

The alternative was the classic rule: shrink the window to 70% on loss, and otherwise add two chunks
(`rate-control-by-loss.patch`). One round each, between real processes:

| Rule | 2% loss | 10% loss | Small calls' p50 at 2% | 100 senders on 125 MB/s; fairness |
| --- | --- | --- | --- | --- |
| Delivery rate and delay (chosen) | 419 MB/s | 453 MB/s | 516 µs | 114 MB/s; 0.89 |
| Loss | 147 MB/s | 30 MB/s | 122 µs | 106 MB/s; 0.99 |

## What went wrong on the way

These are simulator runs of 100 senders, each with 1 MiB for one link of 50 MB/s. The ideal is 2.2 s for all.

| Design | Deep queue (2 MB): 10th and last to finish | Shallow queue (100 KB): last to finish; chunks resent |
| --- | --- | --- |
| Delay alone | 0.74 s, 2.32 s | 3.62 s |
| With drains, pacing by the recent round trip, and windows below one | 2.10 s, 2.29 s | 2.46 s; 104,000 |
| With loss smoothed over 64 chunks, and lost probes counted | 1.94 s, 2.29 s | 2.36 s; 35,000 |

- A sender that arrived late took the standing queue for distance and crowded out the rest. The cure is for all to
  hold back at once now and then. They share no clock of their own, but every packet carries the server's.
- A shallow queue shows no delay, only loss, and a round of two chunks cannot measure loss. Even now almost half as
  many chunks again are sent there.
- Growing by the delay rule alone was too slow on a 20 ms path: 34 MB/s of 50. Doubling whenever the queue was empty
  gave 38, but overflowed it after each drain, so the window doubles only until a queue is first seen.
- The shortest round trip was kept for 30 to 60 s. When a path went from 0.1 to 3 ms, windows sat at 4 chunks and
  commits took 66 ms instead of 7. It now lapses after two of the longest gaps between drains.

## The cipher was the first limit

At 2% loss one stream ran at 285 MB/s, with libsodium's AES-GCM at the top of both ends' profiles. Sealing 1,439
bytes takes it 830 ns, and Intel's IPsec library 101 ns (35 against 196 for a small call). With that library, and
`UDP_GRO` at the receiver, the stream ran at 593 MB/s. The library's usual entry point links 16 MB, so only its
vector routines are used. Its key must be aligned to 64 bytes, which its header says only if `LINUX` is defined.

That was on a CPU with AVX-512. On one without, a profile of a file server showed libsodium again, at a third of the
loop. The same library's AVX2 routines take 520 ns where libsodium takes 966 (90 against 247 for a small call).

## Jitter and reordering

At 10% loss with 1.7 ms of jitter, bulk between real processes fell from 12 to 2 MB/s. The simulator's jitter keeps
packets in order and did not show it. Its reordering did. MB/s on a link of 50, at 10% loss:

| | 1.7 ms of jitter, in order | 5 ms, in order | 90% of packets up to 2.7 ms late |
| --- | --- | --- | --- |
| Lost once three later packets have arrived | 30 | 4.8 | 0.7 |
| Lost only when overdue, while reordering is seen | 27 | 5.6 | 34 |
| Also a queue allowance of three times the jitter (kept) | 44 | 33 | 38 |

Overtaken chunks had counted as lost, and more than 20% loss is taken for congestion. With four times the jitter, the
allowance grew on a steady path too, and small calls' median went from 2.3 to 3.3 ms.

## Small calls beside bulk

A simulated link of 400 MB/s with 5 ms of queue overflowed all the time: a fifth of the chunks were sent again, at 2%
loss. Each pause between messages emptied the queue, and the window doubled twice before the delay showed it.

| Growth | Chunks sent again | Small calls' p99, 1 ms round trip | MB/s with jitter |
| --- | --- | --- | --- |
| By the least round trip of the round | 21% | 6.0 ms | 261 |
| By the latest three | 6% | 6.0 ms | 271 |
| Also never past the best recent delivery rate | 2% | 3.0 ms | 103 |
| The same, but always by a third (kept) | 2% | 4.0 ms | 300 |

A lost small call waited for a timer that the queue had lengthened. Beside bulk on a lossy path it now goes two or three
times at once, which is paid for by the chunks: one copy for sixteen.
