# The first megabyte on a channel

**The problem.** A render reads and saves files of 1 MB over channels that have only just opened. From a window of 16
packets that takes five round trips of growth, and then one or more of repairs.

**The choice.** Send up to 768 packets at once, at a steady pace, and stop at the first acknowledgement. The first burst
is only 8 packets, so on a short or slow path that comes early. The last packets and the repairs go twice, since nothing
follows that would show their loss. Simulated, 300 new channels each, 2% loss, in milliseconds:

| Link and round trip | Window of 16: p50 | p99 | Opening of 768: p50 | p99 |
| --- | --- | --- | --- | --- |
| 10 Gbit/s, 0.1 ms | 1.4 | 2.7 to 3.0 | 1.2 | 1.3 to 1.8 |
| 10 Gbit/s, 2.5 ms | 18.4 | 28 to 36 | 6.8 | 7.6 to 14 |
| 1 Gbit/s, 0.1 ms | 9.5 | 20 to 27 | 9.4 | 9.6 |
| 1 Gbit/s, 2.5 ms | 22.6 | 37 to 44 | 14.0 | 14 to 22 |

It costs 3% more bytes. Parity packets would save the round trip of repairs, but one for every 16 leaves a double loss
somewhere in nearly every megabyte, by arithmetic, so they were not built. [Smaller messages have them now](parity.md).

**The danger** is a crowd that opens at once. 100 senders of 1 MiB into one link of 50 MB/s with 2 MB of queue:

| | Link used | 10th and last to finish | Bytes sent for each delivered |
| --- | --- | --- | --- |
| Window of 16 | 91% | 1.8 s, 2.3 s | 1.14 |
| Opening, nothing else | 81% | 0.8 s, 2.6 s | 2.6 |
| A flooded opening drops to 8 packets | 82% | 0.7 s, 2.6 s | 2.2 |
| Its losses are then forgotten | 85% | 2.2 s, 2.5 s | 2.2 |
| No copies after a flood (kept) | 91% | 1.9 s, 2.3 s | 2.1 |

The guess was that the lucky senders were too greedy. In fact the unlucky ones starved: hundreds of lost packets kept
their smoothed loss high for seconds. And after an opening every repair looked like a tail, so it went twice. The price
that remains is one wasted megabyte for each sender, dropped before the shared link.

**What went wrong between real processes.** Reading 1 MB first got slower, 10 ms against 5. A trace showed tail losses
waiting for the timer, because the channel believed that its path reordered packets. It did, by Wick's own doing: the copy
of a short last packet left in a system call of its own, and overtook its burst on another core. It is now padded and
stays in the burst, and reordering is remembered for four retry times instead of a second.

**Over a 10 ms round trip,** one reply of 256 KB in four still took several round trips, up to 95 ms in the simulator.
Three things were changed at once. Drains, which are for long transfers, hit short ones on a channel in occasional use.
Probes went after 3 ms, the retry time of a quiet channel, and the second halved the window. And any round trip over 15 ms
counted as a flood; now the shortest must be over 30. The p99 is under 15 ms.
