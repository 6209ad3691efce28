# Where the time goes, with mates

**The question.** With [mates](mates.md), a quarter of the machines kept up with the peak once their caches were warm. The old design behaved well at a quarter too, and collapsed at full size. Do 88 machines keep up,
what does a server's death cost the frames, and what is the limit now?

**The answer, just before `ce526cac`.** They keep up. All 1,333 frames of two minutes ended, 135 s after the first launch, where the links allow 124. From the 50th second on, a frame's overhead was 5.5 s at p50.
A cold wave reads its tiles in 1.6 times the limit, but then **collapses for 25 s when all its frames save at once.** No answer was wrong.

## How it was measured

The layout, load, MTU, loss and 40 GB of textures were [as before](where-the-time-goes.md#how-it-was-measured), on 88 other virtual machines. The median link gave 253 MB/s, or 181 while it also sent, and a round trip took 1.6 ms.
The hosts stole 11 to 19% of the cores' time, and two thirds of one machine's. **Each run was made once,** and the changes were not measured apart. [Mates](mates.md#at-full-size) has two steps on the way.

The peak now lasted 120 s and not 30, from cold caches, and the queue's leader was killed at 100 s. The old figures, in brackets, are of [the cold 30 s](where-the-time-goes-with-ranges.md), so compare them with the first column.

| | The peak's first 30 s | From 50 s on | All of it | 700 at once, cold | The limit |
| --- | --- | --- | --- | --- | --- |
| Frames that ended | All (11 of 333) | All | 1,333 of 1,333 | 667 in 110 s (0 in 70) | |
| Tiles, GB/s | 2.7, rising to 9.2 (1.5) | 8.6 to 15.3, as asked | 16.4 at best | 19.6 at best (0.46 in all) | |
| A frame's overhead, s: p50 | 21 to 27 (over 100) | **5.5** | 8.5 | 99 | 4.0, or 0.8 with the shared tiles cached; 41 for the wave |
| p90; p99; the last | | 10.1; 18.6; 55 | 25; 43; 121 | 102; unfinished | |
| A short job's overhead, ms: p50; p99 | | | 200; 1,700 (570; 5,100) | 2,000; 11,000 (5,600; 19,000) | 15 |
| A call, ms: p50; p99 | | | 6.7; 180 (7.4; 710) | 15; 2,600 (21; 5,800) | 1.6 |
| GB sent by servers; by peers | | | 180; 697 (196; 95) | 197; 679 | |
| Core-seconds a GB: servers; processors | | | 1.6; 8.4 (13; 43) | 2.9; 17.2 | 1.5 |
| New leaders | | | 5, of which the kill explains 2 (30) | 60 (21) | |

| The phases of a frame, s: p50; p90; last | The peak | The wave |
| --- | --- | --- |
| Queued and started | 0.10; 0.44; 1.9 | 0.57; 1.2; 2.4 |
| Tiles | 7.5; 24; 119 | 64; 97; 108 |
| Writing the image | 0.13; 0.38; 1.1 | 0.46; 1.8; 21 |
| Saving and reporting | 0.33; 0.84; 2.3 | **28; 34; 35** |
| Reading it at the desk | 0.27; 0.68; 1.6 | 1.2; 3.0; 4.0 |

| At the peak: servers; processors' machines | |
| --- | --- |
| Cores computing; of that, in Wick's nodes | 35%, 18%; 34%, 17% |
| The busiest thread ran | 38%; 45% |
| Sending, as a share of the probed rate | 75%; 41% |
| Packets that its own queue dropped, a second | 142; 0 |
| A frame's threads: computing; for a core; opening; tiles | 0.9%; 0.8%; 13%; 85% |
| A short job, mean ms: computing; names; bytes; saving | 108; 18; 32; 46 |

At the peak no job or call failed. Afterwards no node had logged a warning, and `wick fsck` found nothing.

**The server's death** made the median machine's longest call 325 ms, and the worst one's 731. Frames that were launched within 5 s of it took 5.7 s at p50 and 20.3 at most, against 5.4 and 18.3 just before.

## What stands in the way

1. **Saves have no such sharing as reads now have.** The wave's frames end together, since they catch up with the foremost. From 65 to 85 s, the three servers that we looked at took in 65 to 400 MB/s and wrote almost nothing. In the whole run servers received 89 GB,
   of which 39 were files' bytes, where the images' three copies have 13. Votes and heartbeats share those full links: groups lost their majority 39 times, and servers sent 2.7 million packets by bypasses, which can only have added to the load.
   Thirteen `wick run` commands gave up after 30 s with "outcome unknown". Each sender has its own window, and nothing bounds their sum. We expect that the receiver must hand out turns, and that a full link must not be taken for a cut one.
   `tests/file/crowded_saves_test.cc` gets 24 new leaders from 120 senders behind a queue of 0.8 s. With a queue of 20 ms and a faster link it got none, so the depth of the tunnel's queue probably matters.
2. **The slowest frames are on machines that the host starved.** The six slowest were on two machines, and one took 121 s. Nothing moves a frame off such a machine, or keeps the next one away.
3. **Warm frames still cross the servers' links.** Those are three quarters used, by each frame's own fifth of the tiles. The faster half of the frames took 4.7 s for their tiles, where the median link would bring that fifth in 0.8.
   Such a tile is asked for only when a thread needs it. Links ten times as fast, as a studio has, would move this limit, and we have not measured what comes next there.
4. **Opening takes 13% of a frame's time,** at 5.9 ms for each of 600 textures, though nothing in their folder changes.
5. **Short jobs pay for the frames.** Their p50 is 200 ms. [With no frames](five-times.md) it was 120 to 230 on other such machines, and it is 60 on one quiet machine.
