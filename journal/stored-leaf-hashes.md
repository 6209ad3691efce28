# Stored hashes of leaves, and a scrub that keeps the cache

## The problem

[A part of a chunk](parts-of-chunks.md) is proved by its leaves' hashes, which a holder computed from the whole chunk at the first request, and kept in memory for 4 GiB of files.
A studio's textures are 100 GB, so most tiles were first ones. And every start dropped all volumes from Linux's cache, and then filled it with whatever the scrub came to.

## Where the hashes go

Only the last was built.

| Option | For | Against |
| --- | --- | --- |
| After the chunk, in its volume | Near the tile, and it moves with the chunk | A volume is never written again, so old ones need a second mechanism. The save would wait for the hashing |
| In the index | It is on flash | 0.8% of a server's 22 TB is 180 GB in the folder that has the logs, and a rebuilt index has none |
| Beside the volume, in `volumes/` | 0.4.0 would label such a disk again | Everything that lists that folder would have to tell the two apart |
| **A file for each volume, in a folder of its own** (chosen) | One mechanism for saves, scrubs and first reads. No sync, and no change to any format that 0.4.0 reads | A second read, which on a hard disk is a seek. So there it takes the 32 slots around it |

The checksum covers the chunk's hash and not its place. So no crash, compaction by an earlier release or disk from the past can make a slot wrong that passes.
Only bad memory can, and a reader's complaint replaces that slot. The test that plants such a slot found an older bug: the reader kept the first holder's hashes
although its bytes had failed them, and so called every copy damaged.

A holder now sends a part without having verified its chunk. It did that before for every part but the first, and the reader's check and complaint are unchanged.

## The scrub

It reads with `O_DIRECT`, so it sees the device without dropping anything. The slow passes between the daily ones still use pages that happen to be cached, or a small store's disk would never rest.

Giving way by a fixed factor would delay an operator whose cluster has one reader. So each client's read costs the scrub 0.5 ms, or 10 ms on a further disk, up to a fifth of its pace.
Its five minutes grow by as much, so it checks as many bytes as before: at worst for 25 minutes.

## Results

One file of 256 MiB on three servers, on a busy virtual machine. One run of each, so trust the bytes more than the core time.

| | Before | After |
| --- | --- | --- |
| 500 cold tiles of 16 KiB, 10.3 MB with their edges: MB read from the disks; the servers' core-seconds | 202.6; 0.39 | 14.7; 0.15 |
| The scrub after a start: MB left in a cache that was empty; MB read; core-seconds | 807; 810; 1.22 | 1; 927; 0.86 |
| The save with its third copy, core-seconds | 2.15 | 2.73 |

The scrub's core time fell because it now hashes sixteen chunks at once. It reads more since it passes through other files' chunks, which it used to find cached later. Each copy that is saved is hashed twice, after its sync.
