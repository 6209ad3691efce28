# One transfer on several cores

**The problem.** Every 2 GB target was missed for one reason. To lose single packets, segmentation offload must be off,
and then Linux splits each burst and runs the receiver's network stack on the sender's core, at about 3 µs a packet.

**The choice** was between several channels with a loop each, and helper threads under one loop. Several loops would
have split the caches, the sessions and the at-most-once state, and the simulator would have had to run them. Helpers
live below `Socket`, so the simulator sees none of them, and every caller gains. Only they were built.

Each step moved the limit. MB/s at 2% loss on a quiet 32-core machine without AVX-512, one round each, from three
sittings. TCP BBR made 311 and 340. `bulk-one-core.patch` turns the helpers off.

| Design | One call stream | File saved | File read | The limit, by profile |
| --- | --- | --- | --- | --- |
| One core | | 230 | 490 | |
| Three threads call `sendmsg` | | 269 | 430 | libsodium's cipher, on every loop |
| With the AVX2 cipher | 427 | 326 | 527 | |
| The threads also fill and seal | 625, 684 | 263, 303 | 506, 512 | The receiving loop, half of it in `recvmmsg` |
| A thread reads the socket ahead | 1,085 | 469 | 826 | |
| And holders do not relay | | 501 | 873 | The writer's four sending cores; the reader's loop, a quarter of it in the cipher |

- The first step alone did nothing for files. The guess that the writer's `sendmsg` was all that mattered came from a CPU
  whose cipher is three times as fast, and the holders' loops were nearly as busy as the writer's.
- Bursts from several threads overtake each other. A packet proves the loss only of those that surely left before it.
- Waking a helper costs the loop as much as several packets, so the loop wakes one, and helpers wake the rest.
- Four streams that shared four cores, with helpers, had a small-call p99 of 20 to 60 ms. Helpers now rest while they keep
  losing their cores. Resting after one stall, or three, cost a lone stream a third of its rate on a busy machine, so it
  takes 40 ms of stalls in 40 ms. Resting did not cure that p99 (18 ms); a core for each loop did.
- Four streams on four cores gain nothing from helpers. There Linux's cost for each packet, which TCP pays too, is
  most of the work, and Wick encrypts as well.

**The queue allowance.** With 1.5 ms, small calls' p99 was 3.2 ms beside one stream and 6.3 beside four, at 1,085 and
1,417 MB/s. With 0.8 ms it was 2.1 and 2.3, at 979 and 1,258. It was then set to 1 ms, and small calls still missed
5 ms now and then. Three rounds on a quiet machine, at 2% loss; the median and the worst p99 in ms, and MB/s:

| Allowance | One stream | Four streams | One, with 1 ms of delay |
| --- | --- | --- | --- |
| 1 ms, or three times the jitter | 2.8, 5.5; 1,008 | 3.0, 5.7; 1,439 | 4.0, 4.5; 258 |
| 0.8 ms, or three times | 2.2, 2.2; 890 | 2.0, 2.0; 1,338 | 5.0, 9.8; 268 |
| 0.6 ms, or three times (chosen) | 2.0, 2.1; 1,100 | 2.0, 2.9; 1,601 | 3.6, 5.2; 284 |
| 0.6 ms, or twice | 1.9, 2.0; 928 | 2.0, 2.3; 1,461 | 6.2, 8.3; 267 |

The rates differ by less than their noise. With delay, no allowance removes the bad rounds.
