# The first wave of frames

## The problem

The p99 of `bench/frames/run.py` was two to three times its p50. The slow frames were the first 48, which all ended within a tenth of each other. Replaying the reads shows why they
are slower at all: a processor's first two frames need 140 MB of tiles, and its next four only 82 more.

## Windows collapsed

One cold frame, alone on idle cores, spent 60% of its waiting on a tenth of its tiles, at 24 ms each. A trace showed a server's window falling by a sixth in each round, down to 6 packets, and staying there for
a second. The channel had measured its shortest round trip before the benchmark added its delay, and took that delay for a queue. Any path that gets 0.6 ms longer does the same.

A channel now goes by the shortest round trip since it was last idle. With real-time priority on a busy machine, that frame's tiles took 1.0 s in place of 1.6 to 1.7, against 0.4 locally.
With six at once on three processors, the slowest frame's took 1.05 s in place of 1.63.

## One peer served the crowd

A [map](tiles-from-peers.md) changed only when a holder sent a part itself. So it named a tile's first reader for good, and that node was also the one that set the pace. In the simulator,
16 nodes read the same 100 tiles in the same order, each ten tiles behind the last:

| Option | The busiest node's share of all that peers sent |
| --- | --- |
| As it was | 51 to 52% |
| A chunk is mapped again when a part's copies reach 2, 4 and 8 | 35 to 42% |
| **That, and each node is named in three maps before any is named again** (chosen) | 16 to 17% |
| That, and a reader reports its gains after 4 tiles in place of 16 | The same |
| A peer names the node to which it last gave the part | Not built. It could point readers at a stranger |

## Outputs were stored twice

A draft sent a chunk whenever a write reached its end. Buckets end in any order, so the servers received 2.97 GB for 0.86 GB of outputs. A chunk now leaves once it is full,
and a small shot's servers receive two copies exactly.

## A tile's acknowledgements

A tile left as a first burst of 8 packets and then one or two more, and each asked for an acknowledgement. A short transfer now has no short first burst, and asks once.

## Together

`bench/frames/run.py` ran on `eab1873` and `afdd36f` in turns, on a 32-core virtual machine. Both used the later script, which touches memory first. The first run before waited 206 s for the host's cores, and no other over 26.

| Each run | Before | After |
| --- | --- | --- |
| A frame's overhead at p50, s | 5.4, 3.1, 3.6 | 2.9, 2.8, 2.9 |
| At p99 | 9.9, 6.7, 6.4 | 6.9, 5.7, 5.9 |
| Useful GB/s | 0.74, 1.10, 1.03 | 1.07, 1.20, 1.18 |
| Core-seconds for each GB | 16.6, 12.5, 13.5 | 12.5, 12.0, 12.3 |
| A compile's p99, and its control's, ms | 860, 165; 541, 104; 667, 201 | 503, 91; 367, 201; 500, 137 |
| GB that servers received, of 1.73 needed | 2.79, 2.67, 2.89 | 2.09, 2.11, 2.05 |
| Chunks sent again at a seal | 337, 201, 318 | 1,242, 1,210, 1,023 |

So they gain about a tenth, and the p99 is still twice the p50. The cores are about 70% busy in the first wave, and 80% later.

The last row got worse. Without its needless copies, an output had too few chunks to stay with a holder that some slow read had made suspect. A seal now gives such a holder's
probe 2 ms for each chunk. That was tested only in the simulator.

## Wrong guesses

- **That windows were sound.** On a saturated machine, under 1% of messages met one smaller than a tile. Jitter widens the allowed queue, which probably hid the collapse.
- **A longer time slice** for the loops, half of whose switches are forced. 100 µs, 600 µs and Linux's own all cost 7.3 to 7.6 core-seconds a GB, side by side on a small shot.
- **Wasted guesses.** With room in the cache, frames fetch within 3% of the pages that they need.
- **Huge pages** for the cache, with `MALLOC_CONF=thp:always`. A stream cost its processor 4.0 and 5.2 core-seconds a GB, against 3.6 and 3.0, on a busy virtual machine.
