# Where the time goes, on full links

**The question.** [One set of 88 machines](crowded-saves.md#on-separate-machines) carried the peak, and another ended no frame. On one machine Wick collapses when it fills a deep queue, until its own leases and votes are late.
Does it carry the peak at full size, every time? And if it collapses there, is that from delay in the servers' queues too? One machine cannot say, since the peak's bytes alone need over a hundred cores.

**The answer.** It carried the peak in five runs of five, on two sets of machines: two of the code before this work, and three after. **At twice the peak it collapses, and from delay, but not where we expected.** The servers' ways out kept short queues.
Packets waited 1 to 2 s on their way *into* one or two leaders, behind small calls. [Three causes](bugs/a-late-leader-was-buried.md) are fixed, but a leader that its host starves still stalls every frame. In twelve runs no job or call failed, and no answer was wrong.

## How it was measured

The layout, load, MTU, loss and 40 GB of textures were [as before](where-the-time-goes.md#how-it-was-measured). Every run began with cold processors. The peak lasted 120 s, and the queue's leader was killed at 100 s.
Each machine also sent each server two UDP echoes a second (`bench/table/echo.py`). An echo's wait is its time one way, less the least that those two machines saw.

| | Servers' links, MB/s: least, median, most | Processors' median | The runs, in order |
| --- | --- | --- | --- |
| Set A | 55, 207, 433 | 278 | At `e9fa66a4` ("before"): the peak, the wave, slow links, twice the peak. With the first fix alone: the wave, twice the peak |
| Set B | 228, 316, 423 | 302 | Before: the peak. At `198b5eb6`: the peak, twice the peak, the wave, the peak. At `70057af3`: the peak |

**The hosts decide much.** They stole up to 55% of a server's time, from other servers in each minute. Both "before" peaks came first on their set, while third copies were still being made, which favours the later runs.
The last ran on nearly full disks, which dropped third copies meanwhile. The later code also has the changes to [how links are shared](a-full-link.md), which were not measured apart. It lacks `2f651a51`, for saves on slow links.

## The peak

| | Before, A | Before, B | After, 1 | **After, 2: the worst** | After, 3 | The limit |
| --- | --- | --- | --- | --- | --- | --- |
| All 1,333 frames, s | 130 | 148 | 149 | 150 | 148 | 123 |
| A frame's overhead, s: p50; p90; p99 | 17; 33; 46 | 21; 35; 55 | 8.1; 21; 33 | 19; 32; 43 | 8.4; 20; 34 | 3.3 |
| Its p50 in the second minute | 9.7 | 10.9 | 7.0 | 12.4 | 7.8 | 0.64 |
| A short job's overhead, ms: p50; p99 | 280; 1,200 | 320; 1,900 | 150; 780 | 240; 4,500 | 150; 620 | 15 |
| A call, ms: p50; p99 | 8.8; 130 | 12; 210 | 5.0; 67 | 7.9; 480 | 5.5; 62 | 1.6 |
| A tile, ms: p50; p99 | 2.2; 110 | 2.4; 130 | 1.7; 59 | 1.7; 83 | 1.8; 51 | |
| An echo's wait into a server, ms: p50; p99 | 4.4; 45 | 4.3; 46 | 2.8; 19 | 3.6; 134 | 2.7; 16 | 1.2; 4 with no load |
| Out of it | 6.1; 60 | 5.1; 62 | 2.5; 40 | 3.5; 52 | 2.4; 33 | |
| New leaders, of which the kill explains 2 | 4 | 6 | 2 | 4 | 2 | |
| The most stolen from one server | 48% | 14% | 10% | 33% | 14% | |
| Core-seconds a GB: servers; processors | 1.8; 12.1 | 2.0; 13.3 | 1.7; 9.3 | 1.9; 11.3 | 2.2; 9.4 | 1.5 |
| The slowest frame launched at 80 to 90 s; within 5 s of the kill, s | 17; 22 | 18; 35 | 12; 30 | 26; 34 | 26; 41 | |

The limits are set B's, and are counted [as before](where-the-time-goes.md#the-table). The rest is of the worst run.

| Phase, s | One frame: p50; p90; last | Half the machines had ended it; 90%; all |
| --- | --- | --- |
| Queued and started | 0.17; 0.74; 5.4 | 115; 119; 121 |
| Tiles | 16; 28; 45 | 136; 143; 150 |
| Writing the image | 0.23; 1.2; 4.0 | 136; 143; 150 |
| Saving and reporting | 0.59; 2.4; 7.9 | 136; 143; 150 |
| Reading it at the desk | 0.35; 2.1; 4.8 | 136; 143; 150 |

| Up to the 90% | Servers | Processors' machines |
| --- | --- | --- |
| Cores computing; of that, in Wick's nodes | 39%; 19% | 44%; 21% |
| Stolen; waiting | 7%; 52% | 4%; 52% |
| The busiest thread ran | 41% | 44% |
| Sending, MB/s; as a share of the probed rate | 165; 54% | 85; 30% |
| The disk busy | 13% | 0% |
| A frame's threads: computing; for a core; opening; tiles | | 1.1%; 1.2%; 11%; 86% |
| A short job, mean ms: computing; names; bytes; saving | | 116; 55; 64; 63 |

**The slowest frames were early and cold.** The slowest tenth were launched at 21 s on average, on processors that had run no frame of their shot. The faster half came at 78 s, after 2.3 such frames. Their machines were alike.
This run was the worst because the host took a third of one server that led a group. Echoes into it waited 709 ms at p99, and opening took twice its usual share.

## The hard cases

Twice the peak lasted 60 s, and the frames then had 80 more.

| Twice the peak | Before, A | The first fix alone, A | After, B |
| --- | --- | --- | --- |
| Frames that ended, of 1,333 | 801 | All, in 130 s | 652 |
| Tiles, GB/s: mean; the worst 5 s after the first ten; the best | 8.1; **0.8**; 19 | 10.2; 5.4; 25 | 6.5; **0.8**; 22 |
| A short job's overhead, s: p50; p99 | 1.6; 24 | 1.2; 5.4 | 1.1; 13 |
| A call, ms: p50; p99 | 12; 5,200 | 24; 1,200 | 15; 610 |
| Echoes into the worst server, p90 of its worst 10 s, ms | 2,200 | 630 | 1,900 |
| Out of any server, likewise | 170 | 150 | Not taken apart; 190 at p99 in the whole run |
| Requests that servers got again, of those that were new | 26% | 21% | 19% |
| New leaders; packets by bypasses | 17; 429,000 | 1; 380,000 | 7; 163,000 |

Before, the fall began at 20 s, ten seconds before any leader changed, at two servers from which little was stolen. They took in 20 MB/s, but 35,000 to 56,000 packets a second.
After, it began at 85 s, when the host came to take 31 to 55% of a busy group's leader. Another server took that group over twice, and **handed it back within 5 s each time.**

| 700 cold frames at once | Before, A | The first fix alone, A | After, B |
| --- | --- | --- | --- |
| All had ended, s; the limit | 92; 38 | 105; 38 | 118; 34 |
| Tiles in the first 20 s, GB/s; at best | 1.3; 14 | 2.0; 10 | 1.2; 13 |
| Opening, of the threads' time | 12% | 7% | 35% |
| Saving, s: p50; the last | 1.7; 5.1 | 5.1; 8.6 | 1.2; 7.9 |
| New leaders | 11 | 7 | 10 |
| The most stolen from one server | 15% | 54% | 25% |

So **nothing shows a gain for the wave,** and we cannot rule out a loss. Processors waited for turns on their own links a million times after the changes, and 700 times before. At twice the peak it was 2 million against 0.3.

**Slow links,** before only. With the servers held to 100 MB/s, half of what the peak needs, their ways out were 95% used and echoes out waited 38 ms at p99. Tiles came at 4 GB/s, and no frame ended in 120 s, since all 667 shared alike.
From 70 s on, the locate group's leader got 18,000 requests a second where it had got 12,000, echoes into it waited 230 to 490 ms at p90, and tiles fell to 2.3 GB/s.

## The targets

| Target | | What stands in the way |
| --- | --- | --- |
| At the peak every frame ends, and no job or call fails | **Met,** 3 of 3. The new code ran on one set only | |
| A frame's overhead within twice the limit at p50, and three times at p99 | **Missed:** 2.5 to 5.7 times, and 10 to 13 | The cold first 40 s make the p99. Warm frames still take 7 s, waiting for tiles with the links half used and the cores half idle. A frame's own tiles are asked for only when a thread needs them |
| Short jobs within the control's + 75 ms at p99 | **Missed:** 620 to 4,500 ms. No control ran | Even the p50 is 150 ms, where each of their round trips waits 5 ms in queues |
| 700 cold frames within twice the limit | **Missed:** 3.5 times | The first 20 to 35 s go on opening, while a few leaders' ways in are full. After that, 1.4 to 1.5 bytes are fetched for each one read |
| 700 saves within twice the limit | **Not shown.** The last took 7.9 s, where two copies over the servers' links need 2.3, but the frames did not all end together | Servers received 1.3 times those two copies |
| At twice the peak, 90% of the best goodput, and no failure | **Missed:** 6.5 GB/s, where the peak gets 11. Nothing failed | Every mate needs the leases of two groups for every tile. So each of two leaders gets 700 nodes' renewals, ten or more a second, and all wait when one is starved. Even a healthy successor's way in then held 190 to 330 ms |
| A server's death costs the slowest frame 2 s | **Not shown.** The median machine's longest call was 335 ms at most | The slowest frame near the kill took 8 to 18 s longer than one before it, and single frames vary by as much without a fault. The median took 0.3, 1.2 and 11 s longer |

## Wrong guesses

- We expected the servers' ways out to hold the queue, as on one machine. In the collapse they held 30 ms.
- After one run with the first fix we took the collapse for cured. On other machines a starved leader brought it back.
- The earlier set that [ended no frame](crowded-saves.md#on-separate-machines) had slow links and starved servers, which fits this cause. That is still an inference.
