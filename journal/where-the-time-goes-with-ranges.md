# Where the time goes, with ranges

**The question.** [At `1597a489`](where-the-time-goes.md) the peak collapsed, on the servers' first loops. Since then Wick has gained [a path for ranges](path-for-ranges.md), stored leaf hashes,
[live profiles](live-profiles.md), a store of pages, kept names and [a back-off for slow leaders](slow-leaders.md). Does it carry the peak now?

**The answer, at `2ebf0ad4`.** No. Frames get 1.2 to 1.5 GB/s of the 11.1 that they ask for, where they got 1.4. The first loops are relieved, but servers now send most of the bytes, and their links overflow
while the peers' are idle. At a tenth of the frames, a frame takes half as long as it did. At the peak, short jobs and opens are slower than they were, and so is the cold wave. No answer was wrong.

## How it was measured

The layout, load, MTU, loss and 40 GB of textures were [the same](where-the-time-goes.md#how-it-was-measured), on 88 other virtual machines. Their median link gave 205 MB/s, where it gave 256, and a round trip took 2.8 ms, where it took 2.1.
All the servers' links gave 2.6 GB/s, as before, and all the processors' 14.3, or 8.2 while they also send.

**Each run was made once,** in the order of the columns below. The changes were not measured apart, and differences of a fifth may be the machines'. Old figures are in brackets.
The old peak ran on a warm pool, so it compares with the second run. That run has other shots than the first, from the same textures. The old tenth ran on a warm pool too, but this one followed the wave's restart.

| | The peak, cold | The peak, warm | 700 at once, cold | A tenth of the frames |
| --- | --- | --- | --- | --- |
| Frames that ended | 11 of 333 in 130 s | 5 of 333 in 130 s (14 in 170) | 0 in 70 s (0) | 32 of 33 in 75 s (31) |
| Tiles, GB/s | 1.5 | **1.2** (1.4) | **0.46** (0.81) | 1.2 at best (0.8) |
| A frame's overhead, p50 s | Over 100 | Over 100 (over 140) | Over 70 | **20** (37) |
| A short job's overhead, ms: p50; p99 | 570; 5,100 | **360; 4,900** (210; 2,400) | 5,600; 19,000 (7,500; 18,000) | **170; 950** (190; 3,300) |
| A call, ms: p50; p99 | 7.4; 710 | 7.4; 1,200 (6.6; 450) | 21; 5,800 (29; 4,700) | 4.6; 140 (5.8; 310) |
| Opening a texture, p50 ms | 120 | **62** (0.8) | 67 (17) | 1.3 (1.3) |
| GB sent by servers; by peers | 196; 95 | **160; 53** (29; 231) | 33; 25 (17; 64) | 24; 14 (8; 29) |
| New leaders | 30 | 41 (18) | 21 (32) | 5 (7) |

All 2,220 short jobs, 11.5 million tiles and 48 images were right, and no call failed. No node crashed or logged a warning, and `wick fsck` then found nothing.

## The table

| | The peak, cold | The peak, warm | A tenth | The limit |
| --- | --- | --- | --- | --- |
| **How long it took** | | | | |
| All the frames, s | About 220 at that pace | About 270 at that pace | 32 had ended at 69 | 35 |
| A frame's overhead, s: p50; p90; p99 | Unfinished | Unfinished | 20; 28; unfinished | 4.9, or 1.0 with the shared tiles cached |
| **When half of the machines had ended a phase; 90%; all, s** | | | | |
| Starting their last frame | All by 35 | All by 35 | 17.3; 27.1; 29.9 | 30 |
| Tiles | Over 130 | Over 130 | 34.7; 46.3; over 75 | 35 |
| Writing, saving and reading the image | Over 130 | Over 130 | 35.2; 46.8; over 75 | 35 |
| **The phases of frames that ended, s: p50; p90; last** | | | | |
| Queued and started | 0.25; 0.29; 0.38 | 1.7; 3.6; 3.6 | 0.09; 0.21; 0.78 | 0.01 |
| Tiles | 118; 122; 124 | 96; 114; 114 | 19; 27; 54 | 4.9 |
| Writing the image | 0.37; 0.68; 1.08 | 0.11; 0.13; 0.13 | 0.08; 0.13; 0.60 | 0.06, with the next |
| Saving and reporting | 0.89; 2.2; 6.0 | 0.46; 1.1; 1.1 | 0.13; 0.29; 0.46 | |
| Reading it at the desk | 0.38; 0.73; 0.86 | 0.57; 0.67; 0.67 | 0.18; 0.38; 0.64 | 0.03 |
| **Single requests, ms: p50; p99** | | | | |
| A tile | 22; 1,300 | 16; 2,000 (37; 860) | 5.9; 94 (15; 130) | 3.0 |
| Opening a texture | 120; 1,600 | 62; 3,300 | 1.3; 110 | 2.8, or 0 if cached |
| A call | 7.4; 710 | 7.4; 1,200 | 4.6; 140 | 2.8 |
| **Up to the 90%: servers; processors' machines** | | | | |
| Cores computing in Wick's nodes | 17%; 12% | 16%; 9% | 12%; 3% | |
| Cores in the tunnel, Linux and the jobs | 16%; 12% | 15%; 11% | 13%; 7% | |
| Cores stolen by the host | 20%; 15% | 19%; 15% | 14%; 10% | |
| Cores waiting | 45%; 62% | 48%; 67% | 61%; 82% | |
| The busiest thread | 49%; 26% | 49%; 18% (84%; 17%) | 41%; 16% | |
| Sending, as a share of the probed rate | **71%**; 8% | **62%**; 5% (33%; 13%) | 28%; 3% | |
| Packets that its own full queue dropped, a second | **1,160**; 0 | **1,740**; 0 (8; 0) | 1; 0 | |
| The disk busy | 10%; 0% | 9%; 0% | 11%; 0% | |
| **What the jobs waited for** | | | | |
| A frame's threads: computing; for a core; opening; tiles | 0.1%; 0.1%; 11%; 89% | 0.1%; 0.1%; 14%; 85% | 0.9%; 0.6%; 2%; 96% | |
| A short job, mean ms: computing; names; bytes; saving | 127; 197; 62; 118 | 130; 175; 79; 72 | 110; 18; 17; 33 | |
| **The last tenth of the frames, beside the faster half** | | | | |
| Cores that the host stole from their machine | 2.2 beside 1.0 | 1.7 beside 1.0 | 3.8 beside 0.8 | |
| Their median tile, ms | 64 beside 18 | 42 beside 14 | 21 beside 3.8 | |
| Frames at once on their machine | 5.1 beside 4.3 | 4.8 beside 4.5 | 1 beside 1 | |
| Launched at, s | 23 beside 11 | 17 beside 16 | 10 beside 20 | |

**The last were again on machines that the host slowed.** At a tenth they were also early: frames launched in the first 5 s took 26 s, and those in the last took 12, as peers filled and live profiles had more to tell.

## What stands in the way

1. **Servers send what peers could.** They sent three quarters of the bytes at the warm peak, where they sent a ninth. That is the price of the tracker's ration: referrals fell from 4.3 million to 0.4. We had judged that the shards could bear it, and they can,
   but the links cannot. Twelve of them give 2.6 GB/s, so the peak needs peers to send over three quarters. In the cold run they carried 1.7 GB/s, and every server overflowed its own queue.
   A reader must find a tile's peer without a server's work. Links ten times as fast, as a studio has, would move this limit, and we have not measured what comes next there.
2. **Overload still gives less.** The warm run fell from 2.0 GB/s to 0.2 at 55 s, with no new load, and needed 55 s to recover. While the calls ran, the peaks got 0.1 to 1.0 GB/s. The warm run had 6.7 million inquiries for 6.2 million asks,
   where the tenth had one for four. Readers suspected a holder 890,000 times, and servers got 2.3 million requests again beside 8.3 million new ones.
3. **Names wait with the tiles, and more than before.** A short job waited 175 ms for names, where it waited 45, and opening took 14% of the frames' time, where it took 1%. Leaders changed 41 times despite the back-off.
   At a tenth, where almost nothing is dropped, the wait for names fell from 82 ms to 18. So we suspect that leases and votes queue behind tiles on the full links, but did not trace it.
4. **The cold wave hardly uses the new path.** Processors made 5.7 million calls and 0.8 million asks, for 0.8 million tiles. Each made 350 handshakes (480), and 103,000 reads missed at a peer. Servers sent only a quarter of what their links can, though some
   overflowed, so the first limit does not explain this run. It read 5% of its tiles in 70 s, and its limit for all of them is 49 s.
5. **The processors' cost has not fallen at the peak.** It is 43 core-seconds a GB (41), and 26 at a tenth. Servers spend 13 (14).

Four seconds of `perf` in the cold peak found a server and a processors' machine each three quarters idle. The server's shards had 7.6% of its cores, the rest of Wick 5.3%, and the tunnel 8.5%. No function of Wick's had over 0.2%,
and `Tracker::keepers_for` had 0.13%. Two thirds of the processors' time was in Linux.

Twice and five times the peak, and the dead server, were not run again.
