# Crowded saves

**The problem.** [On 88 machines](where-the-time-goes-with-mates.md), 700 frames that saved at once stalled the cluster for 25 s. Leaders changed 60 times, and servers took in 89 GB for 13 GB of copies. There were two causes, and each fed the other.

1. Every idle channel sends its first megabyte blind, and a newcomer takes the queue that it meets for distance. Nothing bounded the sum, and heartbeats waited in the same queue.
2. A save tries another holder when one is late. Behind a full link all are late, so each save went to every server.

## Options

| Question | Chosen | Not chosen, and not built |
| --- | --- | --- |
| Who bounds the sum? | The receiver, with a second instance of [the window for its way out](a-full-link.md) | The senders' own windows: their least is a small packet each round trip, and a tunnel is limited by packets |
| What is a turn? | 20 to 64 KiB, whose receipt counts for all earlier turns | A few whole requests at a time: slow or dead senders would hold the places |
| In what order? | Equal shares, which the window already had. Each turn shows the sender that the server is alive | Order of arrival: it would halve the median, but small saves would wait behind every frame |
| What may go blind? | What the server has offered in advance: a share of 16 windows, or one invitation at a time in a welcome | Always 16 KiB: a lone save would pay a round trip. Always a megabyte: no answer can stop it in time |
| Bypasses | Nothing new. With a short queue, no server is silent for 450 ms | A rule that tells a full link from a cut one |

A sender cannot tell whether it is alone without having heard so. So one case does pay a round trip: a request of over 36 KiB that is longer than its channel's opening. That is the first one on a channel that has long been
open, the first after a crowd, and those above its share where many machines save.

## What each change gains

Simulated, with 4 servers, 2% loss, a round trip of 2 ms and a queue of 16 MB. Each row leaves out one change, and is one run on seed 1. Bytes are all that any machine received, for each byte of the first two copies. They include third copies that began meanwhile.

| 120 saves of 1.5 MiB in one instant, at 20 MB/s | The last ends, s (the limit is 4.7) | Bytes | New leaders | Packets by bypasses | Drops |
| --- | --- | --- | --- | --- | --- |
| No turns, as before | 10.9 | 2.25 | 23 | 1,795 | 433,174 |
| Saves do not wait for turns, and try other holders | 10.7 | 2.19 | 0 | 0 | 0 |
| Only 16 channels make a crowd, and not 2 MiB of openings | 10.6 | 2.17 | 24 | 84 | 3,829 |
| **All** | **5.9** | **1.12** | **0** | 0 | 0 |
| All, on seeds 2 and 3, and in second waves | 5.7 to 8.0 | 1.12 to 1.44 | 0 | 0 | 0 |

| 32 saves of 6 MiB in 0.3 s, at 40 MB/s, with shards and couriers | The median and the last end, s (the limit is 2.5) | Bytes | Chunks sent again | New leaders |
| --- | --- | --- | --- | --- |
| No turns, as before | 6.2; 7.0 | 2.61 | 637 | 20 |
| Saves do not wait for turns | 5.4; 5.7 | 2.12 | 772 | 0 |
| Holders still pass chunks on | 4.9; 5.7 | 1.94 | 246 | 0 |
| A seal does not wait for the chunks that it has overtaken | 4.8; 5.6 | 1.78 | 369 | 0 |
| **All** | **4.7; 5.6** | **1.75** | 282 | 0 |

The second case is still far from its limit. Most of its saves try other holders in the first 100 ms, before they have been given a turn.

In `tests/kernel/intake_test.cc`, 200 senders get 0.91 of a link of 100 MB/s either way, but the longest small call falls from 670 ms to between 38 and 107. At 30% loss, the link's useful share rises from 0.12 to over 0.7.
Without the invitation, a lone megabyte on a new channel takes three round trips and not two.

## What went wrong on the way

- **The first form counted only channels,** as the way out does. The first 15 were set free, and their megabytes made a queue through which the 16th could not be counted.
- **The first acknowledgement ended a held opening,** which left a lone sender with a small window. The opening now resumes.
- **Holders passed chunks on with 400 ms to do it,** which a crowd does not allow, and the writer then sent them as well.
- One more byte in the welcome changed the draws of a test of readers at 30% loss, and one reader's first call then outlasted the test. That also happened on 1 of 30 seeds before. Its readers now open their channels first.

## Limits

Clients of 0.4.0 take no turns. Up to 15 channels that have saved before may still send a megabyte each in one instant, which takes a link of 1 Gbit/s 130 ms. Replies, such as third copies, go by their own windows.

## On separate machines

**The question.** The simulator's link is one queue, and its cores are free. Does the wave's collapse also go behind userspace tunnels, with stolen time, and what does its saving then take?

The layout and loads are [as before](where-the-time-goes.md#how-it-was-measured). Each run was made once, on other machines than the last. The first two were at `e45afe0c`, and had no peak before the wave.

**A quarter of the machines,** whose links gave 430 MB/s, and from which little was stolen. All 170 frames ended, in 44 s, and no leader changed. An earlier such wave had 32 changes. Saving took 1.9 s at p50 and 3.2 at most, where the servers' links allow 1.4.
Servers received 3.0 GB of files' bytes for 2.1 GB of first copies, and 1,379 of 8,160 chunks were sent again for a seal. Bypasses carried 2,026 packets.

**All 88, on a bad set, never got as far as saving.** The servers' links gave from 66 to 385 MB/s, and their hosts stole 21% of the time. In 110 s the frames read a third to a half of their tiles. Opening took 38% of their time, at 190 ms for the median texture,
and mates refused 657,000 reads, where the quarter had 18 such. Leaders changed 22 times, and 19 of those were hand-overs. No call or short job failed.

The two servers that answered most fetches of names had made nobody wait for a turn. One of them was the worst machine, and two thirds of its requests were repeats. So we think that **one starved leader holds up every cold frame,** since each
needs its verdicts, as do its mates. That is not proved. The run also had [batches of verdicts](opening-textures.md) for the first time, and 7.6 GB of third copies were still being made.

**All 88 again, at `ea271f06`, failed too,** though those batches had been taken out. The servers' median link gave 137 MB/s, where the good run's median link gave 253. Their hosts stole 25% of the time, and 59% of one's.

| | The peak, with the queue's leader killed at 100 s | Then 700 at once |
| --- | --- | --- |
| Frames that ended well | 0 of 1,333. Twelve failed with `EIO` on a texture | 0 of 700 |
| Tiles, GB/s: mean; best | 1.7; 7.3 | 4.9; 11.2 |
| A short job's overhead, s: p50; p99 | 2.9; 52. Five timed out | 5.6; 14 |
| A call, ms: p50; p99. None failed | 16; 6,500 | 13; 4,600 |
| New leaders; packets by bypasses | 93; 1.2 million | 8; 210,000 |

Calls took seconds from the start, and no frame got as far as saving. So **turns have not been tried by a wave at full size.** The peak's tiles fell to 0.3 GB/s before the kill, which is far less than those links allow. That is a collapse of its own, and we have not found its cause.

**The next question** was whether that came from the machines, or from a change since `90f9c263`. So both builds ran a wave of 350 on one set of 44 machines, the new one first. The servers' median link gave 202 MB/s.

| | `90f9c263` | `ea271f06` |
| --- | --- | --- |
| Stolen from the servers: mean; most | 23%; 48% | 10%; 18% |
| Frames that ended in 110 s | 340 | 340 |
| A frame's overhead, s: p50; p90 | 97; 102 | 52; 54 |
| Its tiles, s: p50 | 62 | 45 |
| **Its saving, s: p50; the last** | **25.8; 27.2** | **3.3; 6.2** |
| GB that servers received: in all; of saves; of third copies | 34.6; 11.0; 4.1 | 17.0; 6.5; 7.3 |
| New leaders; packets by bypasses | 94; 1,153,000 | 20; 25,000 |

The old build stalled in saving as it had at full size, and the new one did not. Nothing suggests that the new one reads more slowly. But the hosts were kinder to it, and neither run stalled as the 88 did, so a fault that needs full size is not ruled out.
We have not looked into the 20 new leaders, or the ten frames that were still reading.

**The last question.** Does the released code carry the peak on 88 machines whose servers are not starved? Only that size has shown the stall, so one more set runs the peak alone, at `41b5128b`.

It does. The servers' median link gave 231 MB/s. Their hosts stole 22% of the time, and 58% of one's, which is about as much as in the failed runs. **So stolen time alone does not explain those.** The failed peak's links were slower:
servers send 1.5 GB/s here, and twelve links of 137 MB/s have hardly more. We suspect that, and it would make the stall a collapse under overload, in which the tiles fall far below what the links allow. No run has tested it.

| The peak, once each | [`ce526cac`](where-the-time-goes-with-mates.md), about | `41b5128b` |
| --- | --- | --- |
| Frames that ended well; the last, s | 1,333; 135 | 1,333; 146 |
| A frame's overhead, s: p50; p90; p99 | 8.5; 25; 43 | 9.1; 25; 42 |
| Its saving, s: p50; the last | 0.33; 2.3 | 0.39; 6.1 |
| A short job's overhead, ms: p50; p99 | 200; 1,700 | 400; 4,300 |
| A call, ms: p50; p99 | 6.7; 180 | 9.2; 620 |
| The median machine's longest call at the server's death, ms | 325 | 853 |
| GB sent by servers; by peers | 180; 697 | 182; 683 |
| Core-seconds a GB: servers; processors | 1.6; 8.4 | 1.8; 8.5 |
| New leaders | 5 | 15 |

The frames are as before. Short jobs and calls were twice as slow or more, and these runs cannot tell the machines from the code in that. No job or call failed. No wave followed, so turns have still not met one at full size.
