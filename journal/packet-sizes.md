# Filling each packet

**The problem.** Every datagram was 1,252 bytes, and Linux's cost is mostly for each packet. A reply also ended its burst, so many short ones cost a system call each.

## Cutting a message

| Option | Why not, or when |
| --- | --- |
| One size for a channel, fixed in its handshake | A path that shrinks ends the channel, and its calls' outcomes are unknown |
| One size for a message, which starts again if the path shrinks | Up to 64 MiB go twice, and a message cannot fill the rest of another's packet |
| Chunks with byte offsets | Chosen, and the only one built. A lost chunk is cut again, and the receiver keeps a list of holes |

## Finding the size

ICMP can be forged and is often filtered, and the route's MTU says nothing of the far end. So only an answered probe counts.
Probes have numbers of their own. Otherwise each one that was too large would look like loss, and turn parity on.

A sender with a small window keeps to small packets, so that a crowd still shares a link as it did.

## What it gains

`bench/calls/run.py replies`, three alternating runs on a quiet 32-core virtual machine. Core-seconds for each GB, at both ends: the median and the range.
*After* has all the changes on this page, and [the new parity](parity.md).

| Replies at once | MTU 9,000 with offload: before | After | MTU 1,500, no offload, 2% loss: before | After |
| --- | --- | --- | --- | --- |
| 32 of 4 KiB | 6.7 (6.4 to 7.6) | 2.2 (2.2 to 2.3) | 10.5 (10.2 to 11.9) | 5.7 (5.1 to 6.1) |
| 1 of 64 KiB | 3.2 (3.0 to 3.3) | 2.9 (2.8 to 3.0) | 7.8 (6.9 to 7.9) | 6.1 (5.9 to 6.6) |
| 8 of 64 KiB | 2.1 (2.0 to 2.5) | 1.7 (1.7 to 1.8) | 4.8 (4.5 to 5.8) | 4.7 (4.0 to 6.1) |
| 16 of 256 KiB | 1.6 (1.4 to 1.8) | 1.5 (1.1 to 1.9) | 4.3 (4.3 to 5.0) | 4.3 (4.2 to 4.7) |

So short replies gain, and streams hardly do. The guess that jumbo frames would bring a streamed file to 2 core-seconds a GB was wrong: with offload, packets were
already cheap. `bench/files/stream.py` gave 4.4 to 5.5 before and 4.2 to 5.2 after on a busy machine, and 5.9 to 8.0 after on the quiet one.

| A stream's cost on a new processor | Share |
| --- | --- |
| Faults of its cache's new pages | 23% |
| Sleeping and waking | 19% |
| SHA-256 | 18% |
| Copying into Linux's pages | 13% |
| The socket | 7% |

A server with more than 8 cores now has up to 16 shards for bulk, where it had 4. Eight readers without offload got 0.7 and 0.9 GB/s from servers of 8 cores, and 1.1 and 1.3 from
servers of 32, in one run on a busy machine. Each read still passes through the first loop.

### Fewer wakings

Sleeping and waking are about a quarter of the frames' cost too. These are in `packet-sizes-fewer-wakes.patch`, and were not kept. The figures are core-seconds for each useful GB
of `bench/frames/run.py --small --readers pread mapping`, on the quiet machine.

| Variant | Three runs |
| --- | --- |
| None | 29.0, 24.6, 23.9 |
| No send lanes | 28.1, 25.1, 25.0 |
| A receiver waits 6 µs for the rest of a burst, and only some bursts ask for an acknowledgement | 28.8, 25.4, 27.7 |

## Short calls beside bulk

| Queue | Before | Now |
| --- | --- | --- |
| A channel's messages | Those up to 64 KiB in one line, so a header waited behind every tile | Shorter first, in classes a factor of 4 apart |
| A loop's bursts | One for each channel in each turn | About 64 packets in a turn, and little replies at once |
| A socket's intake | 256 arrivals in a turn, which with offload is 16 MB | Half a megabyte. Not measured by itself |
| Send lanes, offload pools | Short bursts bypass the lanes, and each piece of offloaded work has a thread | Unchanged |

In the simulator, a server that takes 3 µs for a packet served 32 streams. Bounding its bursts cut the p90 of an 8 KiB reply from 1,361 to 338 µs, and raised its p50 from 276
to 320. The streams got 36 or 37 pieces each, and before from 17 to 66.
