# A path for ranges

## The problem

On a clean network a frame's bytes cost nine times the floor, and more than they do in MooseFS or CephFS. No entry of the profile was large: the cost was in calls,
crossings and wakings. A tile from a holder woke its shard, its first loop, the shard again and the reader, and then the shard once more for the acknowledgement.

[At full size](where-the-time-goes.md) that was a collapse. The servers' first loops were full of trackers' maps and referrals while their links were a sixth used. A third of their requests
were repeats, and each processor shook hands with about 500 peers, one for every twelve tiles.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where do asks travel? | As frames of the ordinary channel. There is one counter of packets, so no nonce can repeat, and handshakes, bypasses and the check of clocks come free | A protocol and keys of their own |
| What happens when a shard lacks something? | The ask becomes an ordinary request. The queue's bounds and classes, the crossing to the first loop and the wait for the clock all exist already | Refusing it, which costs each cold tile a round trip. A second way across to the first loop |
| What shows the right to read? | Two keys of 96 bits, one for the pass and one for the capability | One key for the pair: 700 nodes and 1,000 textures would need 700,000 entries. The capability and the pass in each ask: 88 bytes, and two keyed hashes |
| How does a shard read? | `mincore` and `preadv2` | A mapping, which saves one copy of 4% of a server's profile, but can stall the shard or kill the server on a bad sector |
| What does silence send? | An inquiry, whose answer shows what is lost and what only waits for a disk | The window again, with which a prototype collapsed. One cell again, which doubles a slow disk's work |
| Who hedges? | The same race between holders as for calls | A second set of timers |

Whole chunks, trees' nodes and small files are still read by calls. A chunk of 256 KiB pays for its call, and a crowd that reads one file needs the tracker's referrals. The calls for parts stay too:
0.4.0 needs them, they bring the keys, and they say why an ask was refused.

## The window

The plan was to drive the senders' rate control from the reader, unchanged. These are simulated runs of eight readers with 16 tiles each, on one link of 50 MB/s with a round trip of 1 ms. Cells can fill 0.91 of it.

| Design | Loss | Share of the link | The least reader, against an even share |
| --- | --- | --- | --- |
| Each missing cell is reported as lost | 15%; 30% | Full; 0.003 to 0.2 | 0 to 0.1; 0 |
| Loss is judged by the packets' numbers, against what remains with little in flight | 0 to 15%; 30% | 0.87 | 0.17 to 0.95; 0.53 to 0.84 |
| Also, a round trip ends with an answer's last cell | 0 to 15%; 30% | 0.87 | 0.16 to 0.97; 0.65 to 0.76 |
| Also, an answer holds the link for at most 250 µs (kept) | 0 to 15%; 30% | 0.87 | 0.73 to 0.98; 0.51 to 0.84 |

- A lost ask looks like the loss of its whole answer, so 30% each way looked like 51%, and one lost packet like a flood.
- The unfairness was first put down to where round trips ended, which was wrong. A trace showed one reader with a window of 92 beside seven with 6. Its long bursts made its own round trips
  jitter, jitter raises the queue that a reader allows, and so its window grew. The link's speed is now taken from how closely cells follow each other.
- An ask that waited for a hung disk stayed in the window. When a drain cut the window to one cell, nothing more could be asked for, and no sample came to end the drain. Such asks now leave the window.

## Parity

Calls' replies have parity on a lossy path, and at first cells had none. At 2% loss a third of all tiles of 24 KiB lose a packet, and so took two round trips. With one packet of
parity, 6 to 8% are asked for again, counting lost asks.

## Warrants

The end of an account first voided only the callers' warrants. But a share ends by the same notice, and it is the file's capability that has the share's grant. The reader's next read of any
other file would have made the revoked one readable again. A review found that, and the notice now voids both.

## A hole that was there before

A server sent its welcome again to whoever repeated a hello. So a forger could greet it from a victim's address, get the keys at its own, and have answers sent to the victim.
Such a channel now gets no cells. It still gets replies to calls, whose window needs acknowledgements.

## The tracker

Telling the tracker in batches would alone have changed little at full size. With 40 GB of textures nearly every tile is in another region, so each would still cost a map. So the tracker has
a ration of the first loop, by estimates of its work, and readers slow down when it passes them over. Past that, holders send what peers could have sent, which their shards can bear.
The old answer to a slow peer was to ask the tracker, which feeds an overload, so that has a ration too.

## What it gains

`bench/frames/run.py --clean` ran on eight cores of a machine whose load average was over 100, so trust the counts, and no times. The pool had 18 frames of 57 MB on 6 processors, and the lone frame read 294 MB.
The later runs also have [stored leaf hashes](stored-leaf-hashes.md), but not the store of pages. Each earlier figure is one run.

| | The pool, before | After | One frame, before | After |
| --- | --- | --- | --- | --- |
| Calls | 67,700 | 9,800 | 7,900 | 1,800 |
| Asks; those that needed a handler | | 50,100; 1,600 | | 6,900; 1,900 |
| Referrals | 8,800 | 270 | 0 | 0 |
| Repeated requests | 7,400 | 1,800 | 840 | 200 |
| Packets | 320,000 | 259,000 | 59,000 | 56,000 |
| Bytes on the wire for each useful one | 1.34 | 1.23 | 1.31 | 1.22 |
| Of the useful bytes, servers sent | 0.43 | 0.51 to 0.59 | 1.16 | 1.17 |
| Core-seconds for each GB: servers | 5.7 | 3.8 to 4.5 | 6.3 | 4.2 |
| Processors | 12.6 | 10.5 to 12.9 | 3.9 | 4.2 |

With 2% loss, a round trip of 1 ms and no offload, the same pool ran once on each, this time with the store of pages and live profiles too. Calls fell from 68,000 to 14,800, and bytes on the wire from 1.46 to 1.28.
Core-seconds for each GB fell from 10.3 to 7.8 on the servers, and from 20.0 to 15.7 on the processors. Channels went back to small packets 21 times, against once, because one lost packet of asks counted as many losses. It now counts as one.

Servers send more, since a tile that no map shows is no longer referred. In a profile of the pool, answering asks was a fifth of the servers' time, their handlers 4% and the tracker 7%. Most of the rest
was waiting and waking. On the processors, FUSE and the faults of new pages were more than fetching. The gains of couriers and of the tracker's ration have not been measured.
