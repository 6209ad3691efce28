# Pushing guesses into a mapping

## The problem

[The slowest frames map their textures](cost-of-a-tile.md). Each made about 15,000 requests of FUSE for 11,500 tiles, with 7,600 [fills](filling-tiles.md), and a frame that uses `pread` makes 5,000. A tile that the node had fetched ahead still woke four threads.
Linux also took 32 pages for each window that the mount then refused, which came to 400 MB a frame.

## Options

| Option | |
| --- | --- |
| Map the store itself, and catch its holes with `userfaultfd` | Without privilege, a system call that touches a hole fails |
| Have Linux pull the tiles, by `process_madvise` | It needs a capability that a node may lack |
| Push anywhere, with all of a job's reads synchronous | Built. See below |
| Turn off Linux's windows for every large mapping | Built. A warm scan of 100 MB took 162 to 176 ms, against 91 to 97, since nothing overlaps the copying |
| **Turn them off once a job's windows have been wasted or the file has been picked over, and push only what Linux will not read ahead** | Other programs are untouched. On a cold node a frame's first few textures, which are its most popular, keep their windows |

**Why not anywhere?** A push waits for each page's lock. If a read in the background holds that, and the node is killed before it has taken the request, then the pushing thread never ends.
Without `FUSE_ASYNC_READ` every read ends with its job, so that cannot happen. But a warm 100 MB in reads of 4 KiB then took 198 to 225 ms, against 93 to 128.

That choice left a window, and [it has been reversed](#a-killed-node).

Linux counts no use of a mapping that it does not read around, so under pressure it reclaims those pages sooner. That was not measured.

## Hidden reads

Guesses keep pace with a job's reads, and a pushed page hides its read. Counting every push as a hit would fetch without bound. So one chunk in sixteen is left out, as Linux leaves a mark in what it reads ahead.
Mates are not told of such reads, or a tile that has gone out of view would stay popular for ever.

## What each part gains

`bench/frames/run.py --shape pool --clean --frames 12 --at-once 6 --processors 6 --texture-mb 600`, in which four frames map. These are single runs on a machine at a load of 15 to 200, so there are only counts.

| | Requests of FUSE | Fills, and batches of pushes | Windows refused |
| --- | --- | --- | --- |
| Before mates | 95,000 | 30,700 | 13,000 |
| With pushes anywhere | 68,000 | 12,600 | 10,200 |
| With mates, and pushes anywhere | 90,200 | 22,900 | 13,600 |
| With mates, as kept but for files that have been picked over | 86,700 | 29,100 | 4,600 |
| With mates, as kept | 78,100 | 27,900 | 1,500 |
| With mates, if all twelve use `pread` | 60,600 | 0 | 0 |

Mates guess 380 MB where the servers' board guessed 590, so there is less to push. Pushed pages also cut a window into pieces, each of which is one more request to refuse. That is what turning off the windows saves.

The same command then ran on one build with and without all of this, in turns, at a load of 7. A third pair was spoilt by other work.

| | Without | With |
| --- | --- | --- |
| Requests of FUSE | 104,600; 108,300 | 79,200; 78,000 |
| The slowest later frame's overhead, s | 2.5; 2.6 | 1.8; 2.2 |
| The slowest frame's | 3.9; 4.5 | 3.6; 4.2 |
| The processors' core-seconds a GB | 12.4; 13.5 | 11.6; 13.8 |

We had expected a mapped frame to become as fast as the others.

**A mapped frame is still the slowest,** since each of its misses wakes six threads, and a small tile is faulted in under Python's lock. We tried answering the fault at once, and filling meanwhile.
The job won that race three times in four: 1,500 cold tiles made 2,590 to 2,740 requests, against 1,590 to 1,610, and took no less time in four runs of each.

## A killed node

What remained was the first read ahead in a file that the mount reads around, and refused pages that Linux has reclaimed. By Linux's `fs/fuse/dev.c`, the hang was real. It was not staged.

1. `fuse_notify_store` takes each page's lock, in a sleep that no signal ends. It holds `killsb` meanwhile, so an unmount waits too.
2. A read ahead holds that lock until its request ends. In the background, it belongs to no thread that could be killed.
3. `fuse_dev_release` ends only the requests that were read through its descriptor. Pending ones end when the last descriptor closes, and the sleeping thread's own write holds the clone open.

The node's sockets would close, but its memory and the job's mount would stay until root aborted the connection. The window was not 50 µs, but as long as the node's loop was busy or stopped.

| Option | |
| --- | --- |
| Delete the pushes | Fills have the same risk, and without those a mapped tile crosses FUSE once for each page |
| Last answers, as [a workstation's mount has](bugs/killed-mount-deadlocks.md) | The keeper would have to hold the connection and outlive the launcher. A kill of the whole cgroup defeats it |
| The keeper unmounts by force | The same, and older kernels allow that only to the machine's root |
| **No `FUSE_ASYNC_READ` on a job's mount** | Every locked page belongs to a request in hand, which the node's death fails, or to a thread of the job, which dies with the sandbox and withdraws its request |

A file of 100 MB was read six times on each of two clusters, in turns, at a load of 115. Mapped frames made the same number of requests either way, 89,200 and 90,300.

| Milliseconds | In the background | As now |
| --- | --- | --- |
| In reads of 4 KiB: cold; warm, median and range | 304, 306; 105 (71 to 135) | 373, 449; 121 (89 to 181) |
| Through a mapping: cold; warm | 283, 202; 88 (81 to 119) | 270, 228; 111 (86 to 172) |

Reads of 16 KiB or more go through the library, and lose nothing. `posix_fadvise` with `WILLNEED` now waits for its bytes.

**Not covered.** The threads that have Linux *drop* a job's pages share the node's descriptors, and a job's mount has no last answers. By reading, a kill while one waits for a read in hand hangs in the same way.

## Sweeps

On a warm node, more than half of a mapped frame's faults were for pages that the node had. Mates' guesses came too late for them: of 87,000, the job had already read 46,000. But what earlier frames left in the cache is itself a good guess.

These are single runs of `bench/frames/run.py --shape pool --clean --frames 9 --at-once 3 --processors 3 --texture-mb 600 --readers mapping`, on a busy machine.

| | Requests of FUSE | Fills, and batches | Asks | Processors' core-seconds a GB |
| --- | --- | --- | --- | --- |
| No sweeps | 90,300 | 68,500 | 50,600 | 13.7 |
| No sweeps, and the mount reads around every mapping | 88,200 | 69,700 | 51,000 | 10.2 |
| That, and a fault sweeps its chunk | 65,800 | 58,800 | 52,400 | 9.7 |
| That, but 16 chunks, with no limit | 55,700 | 44,800 | 50,000 | 8.7 |
| **16 chunks, within a ration, and not for a scan** | 66,600 | 51,900 | 51,700 | 10.5 |

The core-seconds are mostly noise. Without the ration, one stray fault in a large cached file would copy 4 MiB. The first version also swept for a scan, which hid the stream from the node, and so took 816 requests for 40 MiB.

## What was deleted

Linux's windows were turned off by the preloaded library's `mmap`, with three system calls that the program had not made. That [killed confined programs](bugs/the-librarys-own-calls.md), and only the mapping's own process can give such advice.
So the wrapper is gone, and with it the mount's own reading around and the sweeps, which worked only in such mappings. Pushes into pages that were refused stay. [The patch](reading-around.patch) brings the rest back.

The cost was not measured again. By the tables above, a mixed shot goes from 78,100 requests of FUSE to about 90,000 or more, and one in which all frames map from 66,600 to about 90,300.
