# Parts of chunks

## The problem

A frame reads scattered tiles of 12 to 64 KiB. The least that could be verified was a chunk of 256 KiB, and four guesses came on top of
that: Linux's, a lead of 4 to 16 MiB after any read that crossed into a second chunk, the whole file after a tenth of its chunks, and
the first 4 MiB of every file that a scene mentioned. `bench/frames/run.py --small` put 26.6 bytes on the wire for each useful one,
since its cache of 64 MB also lost the guesses before they were used.

## What proves a part

| Option | For | Against |
| --- | --- | --- |
| A holder verifies the chunk, and sends the part under its channel's key | Simplest | It hashes 256 KiB for every tile, and no peer can send a part |
| A tree with small leaves, for new files | The proof reaches the root, and peers can pass it on | Two formats at a dozen places that hash, and stored files gain nothing. A holder must still store the leaves' hashes, or compute them from the chunk. Debian 12 has no BLAKE3 library for C |
| SHA-256's own state at each leaf | One pass both verifies and vouches | A state proves nothing without the rest of the chunk, so the holder is trusted all the same |
| **A holder verifies the chunk, and vouches for its leaves' hashes** (chosen) | No stored format changes, old files gain too, and anyone may send the bytes | The reader trusts a holder's hashing. A holder's first part of a chunk costs it the whole chunk |

Only the last was built. The first plan was for readers to cache all 64 hashes of a chunk, by a call of their own. That is 17% of a
12 KiB tile, and twice the calls. The hashes of just the leaves asked for now come with the bytes or the referral: 0.8%, and no round trip.

## Linux's guesses

A fault in a mapping reads 128 KiB around it, and going on through a tile of 64 KiB starts two more windows.

| Option | |
| --- | --- |
| A smaller window for the mount | It is one number for all files. At 16 KiB, programs and mapped streams would cross FUSE eight times as often |
| A short reply | Linux takes it for the end of the file |
| Push pages to Linux | It waits for pages that are locked by reads which the same loop must answer, and hides from profiles what was used |
| **Refuse the guess** (chosen) | Linux ignores the error, and asks for each page that is needed. That costs a crossing for each page |

## Profiles

A profile fetched up to half a cache of whole chunks at once, file by file, whatever the job was doing. It now keeps the leaves that
each of four runs read, and when, and stays at most 32 MiB ahead of the job's hits.

## Results

Single runs of `bench/frames/run.py --small` on a 32-core virtual machine at a load of over 100, so trust the counts more than the times.
The changes went in together, and their shares are unknown. Peers did not serve parts yet.

| | Before | After |
| --- | --- | --- |
| Bytes on the wire for each useful one; file bytes that servers sent | 26.6; 17.7 | 1.68; 1.08 |
| Core-seconds for each useful GB | 139 | 20 |
| A frame's overhead, p50 and worst, in seconds | 10.0; 14.3 | 1.6; 2.8 |

With one thread and tiles that no profile can foresee, the overhead is 3.4 s, since each tile waits for a round trip.
The allowance of 12 MiB for whole files came afterwards, for short jobs, and was reasoned but not measured.

## On a quiet machine

`bench/frames/run.py --frames 48` ran three times on each of `646a6de` and `5791cf9`, in turns. The later one also has [the pool's cache](pool-cache.md) and
[larger packets](packet-sizes.md), so these are their gains together. The default of 144 frames would have taken the earlier one too long.

| | Before | After |
| --- | --- | --- |
| A frame's overhead at p50, s | 90.7, 66.2, 65.0 | 6.2, 5.1, 5.0 |
| At p99 | 99.9, 75.5, 73.3 | 6.8, 5.9, 5.8 |
| Useful MB/s | 57, 75, 77 | 737, 832, 832 |
| Bytes on the wire for each useful one | 40, 38, 37 | 1.40, 1.39, 1.42 |
| Core-seconds for each GB | 358, 296, 299 | 20, 19, 19 |
| A compile's p99 beside them, ms | 211, 212, 173 | 296, 214, 214 |

The later runs have only about 35 compiles, so their p99 is the slowest. Three quarters of the remaining core time is the processors'.

With a server killed after 2 s, the later commit's p99 was 6.6 to 8.8 s in three runs, two of them on a busy host.
