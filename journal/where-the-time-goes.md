# Where the time goes

**The question.** A studio's frames read 11 GB/s, and no run has had more than a ninth of that. With 700 processors, do the servers, the peers, the
links or the waiting set the pace, and what breaks first? One machine cannot say: at 14 core-seconds a GB the bytes alone need 150 cores, and its
nodes share one memory in place of having links.

**The answer, at `1597a489`.** Wick does not carry the peak. Frames get 1.4 GB/s in all, however many there are, and less when calls compete. The machines mostly wait: for
each server's first loop, which answers two tiles in three although peers send nearly all the bytes, and for one tile at a time on each thread. No answer was wrong.
[A later run](where-the-time-goes-with-ranges.md) has the path for ranges.

## How it was measured

[`bench/table`](../bench/README.md#where-the-time-goes) ran on 88 virtual machines of 8 cores and 32 GB: 12 servers, 70 with ten processors each, and 6 with 50 workstations each.
The network lost 2% of packets each way. Each run was made once, in the order of [the hard cases](#the-hard-cases).

- **The peak** is 667 frames and 1,333 short jobs a minute, and 60,000 calls a second. The short jobs are GCC and the eight programs that Wick was not tuned on.
- **A frame** reads 1 GB as 28,000 tiles with 16 threads, and writes 6 MB. It computes nothing, so no wait is hidden. Four tiles in five are shared with its shot's neighbouring frames. There are eight shots.
- **The textures** were 40 GB and not 100, since a server had 24 GB of disk for its share of three copies and the outputs. The name space had 80,000 files, and not 40 million.
- **Each processor** had one slot and a cache of 2 GB. No long tasks held any.
- **The MTU** was 9,000, the most that Wick uses. Every packet passes through a tunnel, which at 1,500 gives [a machine about 40 MB/s](separate-machines.md#on-62-machines).

| Without Wick, or loss: least, median, most | Servers | Processors' machines |
| --- | --- | --- |
| TCP into one machine, MB/s | 46, 236, 422 | 94, 256, 420 |
| The same while it sends too | 27, 108, 194 | 48, 121, 269 |
| All of them together, GB/s: one way; both | 2.6; 1.3 | 17.3; 9.1 |
| A round trip, ms | 1.2, 2.3, 6.3 | 1.2, 2.1, 3.6 |
| Disk reads, GB/s; a sync, ms | 1.8, 4.1, 6.3; 0.15 | |
| A frame on a local disk, s | | 0.07, 0.10, 0.20 |

So the links are the limit, and they are a tenth of a studio's. They can only just carry the peak, and only from peers and caches. A probe lasts 2 s, and a second one differed by up to a factor of two.
The hosts stole 15 to 20% of the cores' time, and half of some machines'. So trust the counts and the shares more than the tails.

## The table

The peak's jobs were launched for 30 s, and frames that had not ended 140 s later were stopped. Most never ended, so the second column has a tenth of the frames, beside all the short jobs and calls.

| | The peak: 333 frames | A tenth: 33 frames | The limit |
| --- | --- | --- | --- |
| **How long it took** | | | |
| All the frames, s | 14 had ended at 170; about 245 at that pace | 31 had ended at 75 | 34 |
| A frame's overhead, s: p50; p90; p99 | Over 140; the fastest took 139 | 37; 59; unfinished | 3.9, or 0.8 with the shared tiles cached |
| Tiles read, GB/s | 1.4, of 11.1 asked for | 0.8 at best, of 1.1 | 9 to 17 |
| A short job's overhead, ms: p50; p99 | 210; 2,400 | 190; 3,300 | 15 |
| **When half of the machines had ended a phase; 90%; all, s** | | | |
| Starting their last frame | 26.9; 29.2; 30.1 | 16.0; 25.2; 29.8 | 30 |
| Tiles | None had by 170 | 55.8; 63.4; over 75 | 34 |
| Writing, saving and reading the image | | 56.5; 63.8; over 75 | 34 |
| **One frame's phases, s: p50; p90; last** | | | |
| Queued and started | 0.15; 0.29; 0.46 | 0.10; 0.14; 0.26 | 0.01 |
| Tiles | 661; 808; 1,000 MB when stopped | 36; 47; 62 | 3.9 |
| Writing the image | 0.13; 0.18; 0.22 | 0.08; 0.11; 0.15 | 0.05, with the next |
| Saving and reporting | 0.61; 0.97; 1.12 | 0.14; 0.36; 0.52 | |
| Reading it at the desk | 0.16; 0.20; 0.29 | 0.19; 0.40; 0.54 | 0.03 |
| **Single requests, ms: p50; p99** | | | |
| A tile | 37; 860 | 15; 130 | 2.3 |
| Opening a texture | 0.8; 750 | 1.3; 28 | 2.3, or 0 if cached |
| A call | 6.6; 450 | 5.8; 310 | 2.3 |
| **Up to the 90%: servers; processors' machines** | | | |
| Cores computing in Wick's nodes | 20%; 10% | 14%; 3% | |
| Cores in the tunnel, Linux and the jobs | 15%; 13% | 12%; 8% | |
| Cores stolen by the host | 15%; 14% | 21%; 12% | |
| Cores waiting | 48%; 63% | 51%; 79% | |
| The busiest thread, which on a server is its first loop | **84%**; 17% | 49%; 16% | |
| Sending, as a share of the probed rate | 33%; 13% | 16%; 4% | |
| The disk busy | 7%; 0% | 8%; 0% | |
| **What the jobs waited for** | | | |
| A frame's threads: computing; for a core; opening; **tiles** | 0.2%; 0.1%; 0.9%; **99%** | 0.7%; 0.3%; 0.5%; **98%** | |
| A short job, mean ms: computing; names; bytes; commits and saving; starting and reporting | 111; 45; 58; 47; 27 | 115; 82; 32; 58; 50 | |
| **The last tenth of the frames, beside the faster half** | | | |
| Cores that the host stole from their machine | 2.7 beside 0.9 | 3.8 beside 0.7 | |
| Their median tile, ms | 63 beside 32 | 29 beside 13 | |
| Frames at once on their machine | 4.9 beside 4.5 | 1 beside 1 | |

**The limit** for one frame is its gigabyte over the median link, less its local time, with its image sent twice and read once, seven round trips and three syncs. For all of them it is the last launch and one frame, or all the tiles
over all the links if that is longer. A short job's is the round trips and syncs alone. Phases after the tiles count only frames that got there.

**The last were on slower machines.** They had no more work and met no fault. A frame waits for 1,760 tiles in a row on each thread, so whatever delays its machine's wakings is multiplied by that.
But the tail is the small part: the median is ten times the limit or more, and it is all waiting for others.

## What they wait for

| At the peak | |
| --- | --- |
| Tiles read | 6.3 million, or 229 GB |
| Bytes sent by peers; by servers | 231 GB; 29 GB |
| Reads that a server answered by naming peers | 4.3 million |
| All that servers sent | 96 GB, so 15 KB for each such answer, where a tile has 35 |
| All that processors received | 417 GB, or 1.8 for each useful byte |
| Requests that a server got again | 3.1 million, beside 11.9 million new ones |
| Core-seconds in the nodes for each GB: servers; processors | 14; 41 |

1. **A tile from a peer still costs a server's first loop.** Those loops were 65 to 92% busy while each shard was about 10%. A loop's profile is flat. Its largest function of Wick's own is `Tracker::keepers_for`, which sorts a chunk's keepers for every chunk of
   a map, for every reply. We take those maps for most of the 15 KB, but did not count them apart from hashes and resends.
2. **Peers make a tile slower.** One frame alone, which only servers can serve, took 19.6 s, at 7.7 ms a tile. Among 33, with the textures already in peers, it took 37 s. Most tiles then wait for a server and then for a peer.
3. **Even alone, a frame is bound by round trips.** It took 17.4 s with no loss. At one bare round trip for each tile it would still take 3.7 s, so only fetching ahead can come near the limit.
4. **The next limit is the processors' cost.** At 41 core-seconds a GB the peak needs 455 of their 560 cores, before the tunnel's.

## The hard cases

These were `measure` with `--frames-times 0`, nothing, `--frames-times 0.1`, nothing, `--wave 700 --cold`, `--times 2`, `--times 5` and `--kill-after 12`, each with its own `--seconds` and `--patience`.

| Run | Frames that ended | Tiles, GB/s | Short jobs' overhead, ms: p50; p99 | Calls, ms: p50; p99 | New leaders |
| --- | --- | --- | --- | --- | --- |
| No frames, 15 s | | | 110; 680 | 3.6; 80 | 0 |
| The peak for 60 s, from cold caches | 0 of 667 in 130 s | 2.2, falling to 0.4 | Not measured | 6.9; 670 | 23 |
| A tenth of the frames, 30 s | 31 of 33 in 75 s | 0.8 | 190; 3,300 | 5.8; 310 | 7 |
| The peak, 30 s | 14 of 333 in 170 s | 1.4 | 210; 2,400 | 6.6; 450 | 18 |
| 700 frames of one shot at once, from cold caches | 0 in 70 s, with 8% read | 0.1, rising to 1.3 | 7,500; 18,000 | 29; 4,700 | 32 |
| Twice the peak, 20 s | 0 of 444 in 30 s | 0.2, falling to 0.04 | 1,700; 7,400 | 12; 5,400 | 19 |
| Five times, 15 s | 0 of 833 in 30 s; 412 began | 0.06 | 21,000; 32,000 | 240; 15,000 | 60 |
| The peak, 30 s, with the queue's leader killed after 12 | 0 of 333 in 40 s | 0.9, then 0.5 to 0.9 | 590; 4,300 | 8.5; 770 | 4 |

All 5,112 short jobs, 14 million tiles and 45 images of these runs were right, no attempt was lost, and `wick fsck` then found nothing. No call failed, but at five times the generator held back 13% because too many were unanswered.
The cluster recovered whenever the load ended.

- **More load gives less.** From cold, the rate fell from 2.2 GB/s with 230 frames to 0.4 with 667, and took 40 s after the last launch to reach 1.4. At twice the peak it was 0.04 GB/s, and 1.2 within 10 s of the calls' end.
  At five times, servers got 6.1 million requests again, beside 7.4 million new ones.
- **A cold pool meets everybody.** In the wave each processor made 480 handshakes, one for every four tiles, since a tile may be at any peer. That cost grows with the pool. The wave's limit is 41 s, or 77 s at the rate of links that also send.
- **Names wait with the tiles.** In the wave a frame had a lookup in the textures' folder outstanding for 42% of its time, and opening took 1.1 s at p90. Nothing in that folder changed. The first loop that refers readers also leads a group, and each new leader
  empties every node's cache of it. We did not measure which of those costs more.
- **A slow server is given its group back, again and again.** At a tenth of the frames, all seven new leaders were of one group, whose server lost half its time to the host. Calls stalled for up to 2.4 s, another server took over, and 2 to 4 s later the slow one
  led again. Those stalls are probably the short jobs' p99, which does not rise from a tenth of the frames to all of them.
- **A dead server is an easy case.** Both its groups had new leaders in 0.36 s. The median machine's longest call was then 0.42 s. The 2 s stall that followed ended when another group, whose leader was alive, changed hands.
- **Timers take jitter for loss.** With no frames, servers got 230,000 requests again beside a million new ones, where loss explains 20,000. In the wave, servers went back to small packets 25,750 times, on paths whose MTU never changed.

## Wrong guesses, and what went wrong in measuring

- We expected the tunnels to set the pace. The median server sent a fifth of what its link can, though the slowest sent all of it.
- We expected the dead server to be the worst fault. A slow one was worse.
- In the first run at the peak, the desks needed more than the 27 s that they had to time the short jobs locally. So it had no short jobs, and only the processors' 42,000 calls a second. 222 jobs on each desk now get 70 s.
- The calls stop with the launches. So the 1.4 GB/s is without them, and with them it was 0.9 to 1.3.
- No run was long enough for a processor to get a second frame of a shot. The warm, steady state is not measured, since the pool never reached it.
