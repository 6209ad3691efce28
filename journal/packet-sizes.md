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

`bench/calls/run.py replies`, one round each, on a 32-core virtual machine with a load of 50 to 140. Core-seconds for each GB, at both ends.

| Replies at once | MTU 9,000 with offload: before | After | MTU 1,500, no offload, 2% loss: before | After |
| --- | --- | --- | --- | --- |
| 32 of 4 KiB | 5.4 | 1.5 | 9.2 | 6.7 |
| 32 of 16 KiB | 1.7 | 0.87 | 5.1 | 6.1 |
| 1 of 64 KiB | 2.7 | 2.3 | 6.4 | 6.5 |
| 8 of 64 KiB | 1.8 | 1.2 | 4.6 | 4.4 |
| 16 of 256 KiB | 1.1 | 0.86 | 4.3 | 4.1 |

## Short calls beside bulk

| Queue | Before | Now |
| --- | --- | --- |
| A channel's messages | Those up to 64 KiB in one line, so a header waited behind every tile | Shorter first, in classes a factor of 4 apart |
| A loop's bursts | One for each channel in each turn | About 64 packets in a turn, and little replies at once |
| A socket's intake | 256 arrivals in a turn, which with offload is 16 MB | Half a megabyte. Not measured by itself |
| Send lanes, offload pools | Short bursts bypass the lanes, and each piece of offloaded work has a thread | Unchanged |

In the simulator, a server that takes 3 µs for a packet served 32 streams. Bounding its bursts cut the p90 of an 8 KiB reply from 1,361 to 338 µs, and raised its p50 from 276
to 320. The streams got 36 or 37 pieces each, and before from 17 to 66.
