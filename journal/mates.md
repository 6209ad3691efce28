# Mates

## The problem

[At full size](where-the-time-goes-with-ranges.md) the pool read 1.2 to 1.5 GB/s of the 11 that the peak asks for, and a cold wave 0.46. Finding a tile's peer cost the tracker work for each tile, so that was rationed, and the
servers sent three quarters of the bytes over links that give 2.6 GB/s. Each processor shook hands with 350 to 500 peers.

The old wave's 5.7 million calls for 0.8 million tiles were not ranges gone wrong. Its counters show 756,000 referrals, which is nearly one for each tile: a reader's first tile of a file has no keys, and
so went to the tracker whatever the ration. Each referral then met a new peer, and 1.9 million requests went to peers, with their probes. Most of the other 3 million are probably renewals of leases and probes of holders. No counter tells those apart.

## Options

Only the last was built.

| Option | |
| --- | --- |
| A larger ration for the tracker, or a tracker on the shards | The work still grows with the tiles, and a reader still meets everybody |
| Each region of a file has an owner among the processors, which reads through | No maps at all. But the owner would need the reader's capability, and a frame's own tiles would cross two links |
| Ask a few peers blindly | A fifth of all tiles would wait for every refusal |
| **A few mates, which tell each other what they have** (chosen) | 16 bytes for a tile. The servers give names, keys and digests, once for each file |

The same news replace [the leader's boards](live-profiles.md), which counted every tile of every frame and overflowed at 65,536 chunks.

## In the simulator

Frames of 16 threads read tiles of 16 KiB, a fifth of them their own, at 2% loss and a round trip of 2.8 ms. [mates-model.patch](mates-model.patch) has the model. Only links into machines are limited, so it gives counts and no times.

| | Of the tiles, servers sent |
| --- | --- |
| 24 frames, 500 ms apart; all at once | 0.27; 0.31. The least possible is about 0.24 |
| 64 frames at once, of which each 22 see the same scene. Mates in the order of coming | 0.49 |
| The same, with mates by their frames' numbers (kept) | 0.28 |
| 30 frames at once with no tiles of their own, and news first asked for again after 100 ms | 0.58 |
| The same, with the first gaps short (kept) | Under 0.33 |

A wave is the hard case. Whoever takes tiles from a mate is faster than the mate, so all end up abreast, and then nobody has the next tile. Hence the wait for a senior's news.

**Two wrong guesses.** A frame's read was first told as a part that its node had, so two frames could each have waited for the other. And the wait for seniors was at first 15 ms whatever the holders' speed.
Where they answer in 0.3 ms, that tripled the first frames' time, from 2.1 to 2.6 s to 7.7.

## On a quarter of the machines

One machine has no links to fill, so the question was whether the servers then send only about the fifth that is each frame's own. There were 3 servers, 2 desks and 17 machines of 10 processors, with 10 GB of textures and 2% loss.
Each run was made once, on the same machines, the new design first. It had mates in the order of coming, and the old peak found the servers' memory warm.

| | The cold peak, before | With mates | 170 at once, before | With mates |
| --- | --- | --- | --- | --- |
| Tiles, GB/s at best; the peak asks for 2.7 | 2.5 | 3.5 | 1.75 | 4.1 |
| A frame's overhead, s: p50; p90 | 19.7; 33.7 | 14.7; 21.1 | None ended in 70 s | 58.6; 59.6. The links allow 44 |
| Of the useful bytes, servers sent | 0.46 | 0.20 | 0.85 | 0.32 |
| Handshakes for each processor | 33 | 10 | 211 | 60 |
| Processors' core-seconds for each GB | 15.4 | 13.5 | 27.0 | 19.8 |
| A short job's overhead, ms: p50; p99 | 150; 590 | 91; 410 | 690; 3,400 | 810; 5,500 |

The old design did not collapse there, and carried more than it had on 88 machines. So a quarter could not show whether mates remove the collapse.

## At full size

The layout and load were [as before](where-the-time-goes-with-ranges.md#how-it-was-measured), on other machines, and the servers also had [a window for their links](a-full-link.md). Each run was made once, in this order.

| | The cold peak | 700 at once | The cold peak, with the choice of holder |
| --- | --- | --- | --- |
| Frames that ended | 0 of 333 in 100 s | 0 in 100 s | **326 of 333 in 80 s,** nine in ten by 55 s |
| Tiles, GB/s: mean; the best 5 or 10 s | 2.3; 4.9 | 3.0; 4.9 | **6.2** over the first 50 s; **10.6** |
| A frame's overhead, p50 s | Over 80 | Over 100 | 35 |
| Of the useful bytes, servers sent | 0.27 | 0.29 | 0.21 |
| A tile, ms: p50; p99 | 3.4; 1,800 | 2.0; 3,600 | 0.17; 230 |
| Handshakes for each processor | 13 | 47 | 15 |
| A short job's overhead, ms: p50; p99 | 290; 2,500 | 660; 5,300 | 310; 3,800 |

**Mates alone were not enough.** The servers' links were then two fifths used, yet three quarters of the frames' time went on the 3% of tiles that took over 400 ms. The host had taken half the cores of two servers, and one sent only 11 to 60 MB/s.
A frame has 16 threads, and all of them soon waited for that one. So a reader now times each holder, and turns to the file's other one. In the last run such a server again sent only 18 to 35 MB/s, and the others made up for it.
The first run also shared the servers with 18 GB of third copies, and the last found their memory warmer, so not all of that gain is the choice's.

**What is left.** In the last run the frames' threads waited 42% for holders, 30% for seniors' news and 25% for mates. A shot's frames catch up with its foremost one and end with it. That one knows only its next 16 tiles, and a loaded holder takes 35 ms for each.
Mates and servers together sent 1.3 times what the frames read: tiles do not fill their leaves, and a fifth of the guesses are tiles that this frame skips. The last tenth of the frames were on machines from which the host took 3.3 cores of 8.

Afterwards a frame stopped waiting for a senior that is known to be further on. In the simulator that saves a quarter of the calls for news, and costs the servers nothing.

## Placement

The run service remembered the last 32 processors on which a kind of job had *started*. For a shot with more frames running, all of those are busy. It now also notes where one has ended.

A run of 30 s ends before many processors have run two frames. Do frames go to warm processors in a longer one, and what do the links carry then? A quarter can say. This was one run of 90 s from cold, on further machines, with all the changes above.

| Frames launched in | The first 10 s | The next | The next | The last 60 s |
| --- | --- | --- | --- | --- |
| Overhead, p50 s | 18.8 | 12.8 | 6.0 | **2.4 to 2.8** |

All 243 frames were right, and the pool kept up. Servers sent 0.10 of the useful bytes, and mates 0.40. The faster half of the frames had had six of their shot before them on their processor. Processors spent 5.9 core-seconds for each GB.
Placement's own share of that was not measured.

A cold wave of 170 then took 58 s, of which the tiles took 48. Servers sent 0.27. Leaders changed 32 times in that run, which was not traced.
