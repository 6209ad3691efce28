# What a tile costs

## The problem

Processors spent 22 core-seconds a GB in a pool, where the floor is 1.5, and [MooseFS cost the same in all](times-with-ranges.md#against-moosefs). `--profile` now records each system with perf. This is

    bench/frames/run.py --shape pool --clean --frames 36 --texture-mb 1000 --against moosefs --profile FOLDER

at `f0067307`, on a quiet machine of 32 cores with no AVX-512. The frames move 4.3 GB, as about 420,000 tiles. Wick ran three times, and MooseFS once, while the host stole 23%.

| Core-seconds | A local disk | Wick | MooseFS |
| --- | --- | --- | --- |
| The frames' own processes | 103 to 106 | 103 to 107 | 117 |
| Processors, or mounts | | 89 to 96 | 76 |
| Servers | | 23 to 25 | 74 |
| Sandboxes | | 1.6 | |

| Of the processors' 90, in the second run | | Of the frames', there; on a local disk | |
| --- | --- | --- | --- |
| Their own code, in which no function has over 2.2 | 45 | Python | 58; 59 |
| Sending asks and cells, with loopback's delivery and the other side's waking | 12 | Waiting for Python's lock | 19; 31 |
| Answering FUSE, with the job's waking | 8 | Faults | 9.4; 1.9 |
| Sleeping and waking | 8 | The library's `ioctl` | 3.0 |
| Writing the stores, and faults | 7 | Its `open`, `close`, `statx` and `name_to_handle_at` | 5.5 |
| Receiving; reading the stores; reading FUSE | 2.7; 2.0; 1.3 | Reading | 3.4; 1.7 |

So a tile costs a processor 200 µs there, and 130 on a faster machine, whose profile has the same shares. Two tiles in five are misses. Each wakes four threads in turn, and every one of those finds its core's caches cold.

| Overhead, s, in those runs | Wick | MooseFS |
| --- | --- | --- |
| The median frame: start; simulation; tiles; output; end | 0.05; 0.04; 1.42; 0.06; 0.04 | 0.03; 0.04; 1.60; 0.15; 0.04 |
| The slowest that reads by `pread`; by OpenImageIO; by a mapping | 2.7; 1.5; 6.6 | 6.0; 4.9; 6.3 |

**The p99 is a mapped frame of the first wave,** and nine tenths of the p50 is tiles. So outputs were left alone.

**The benchmark charges both systems alike, and too little.** It subtracts a local run, whose threads fight harder for Python's lock because they never wait for a tile. That hides about 12 core-seconds, or 3 a GB, of what a system costs the frames.
It favours MooseFS in that a mount's cache has no limit and outlasts its frames.

## Wrong guesses

- **A fresh machine's pages.** Touching 24 GiB took 23 s the first time, and 9 the second. The first run's processors spent 7 core-seconds more than the later ones', and twice as long in writing new pages. But the later runs still cost 28 a GB: that machine is half as fast.
- **Polling.** The library's misses passed for requests about names, so a node with idle cores could spin for as long as a frame ran. That was mended before the profile, and we expected it to be most of the cost. Processors went only from 22.2 to 23.4 a GB, to 20.6 to 22.3.

## Waiting for mates

With [mates](mates.md), a first wave of six frames on one machine took 7.7 s beyond its local time, where it had taken 2.5. Its 15,600 waits for seniors' news slept for up to 15 ms each, though the holders answered in 0.3.
A node now waits only while the holders are slow. With that set at 4 ms the wave took 2.3 s, and the servers' share of the bytes was 0.49 against 0.48.

## Stdio

The C library reads with system calls of its own, and its `fseek` reads at once.

| Option | |
| --- | --- |
| `fopencookie` | Such a stream has no descriptor and no wide characters |
| Tell Linux not to read ahead | A tile would still cross FUSE three times: for the seek, its middle and its tail |
| **Replace `fseek` and `fread`, and move the buffer's pointers** | gnulib does the same. Anything unusual about the stream leaves the call to the C library |

A tile begins with a few numbers, so its first read is one buffer. The node then fetches a usual tile's length.

One cold frame of OpenEXR (`--shape images --format exr --texture-mb 200`) went from 3,624 requests of FUSE and 608 fills, to 1,799 and none. Servers sent it 105 MB, against 181.
In two more runs of each, in turns, the nodes took 15.2 and 13.2 core-seconds a GB, against 20.0 and 19.7, and MooseFS 20 to 26. The times were noise.

## Mappings

See [pushing guesses](pushing-guesses.md).

## What it all gains

**No machine of its own has timed these changes.** `852477c7` and the version with mates, stdio and pushes ran this in turns, on 8 cores of a shared machine. The peers ran after the newer one.

    bench/frames/run.py --shape pool --clean --frames 12 --at-once 6 --processors 6 --texture-mb 600

| At a load of 8 to 28 | Before | After | MooseFS |
| --- | --- | --- | --- |
| Core-seconds a GB, in the system's own processes | 15.1, 15.0, 16.8 | 14.4, 12.6, 17.2 | 14.0, 13.6, 15.7 |
| In all processes | 19.9, 18.8, 23.5 | 16.3, 16.2, 19.3 | 17.3, 16.6, 13.9 |
| Requests of FUSE, in thousands | 93, 94, 95 | 81, 80, 79 | |
| Overhead at p50, s | 1.75, 1.54, 1.95 | 1.56, 1.20, 1.83 | 0.73, 1.05, 0.54 |
| At p99 | 3.6, 3.1, 4.0 | 3.4, 3.0, 4.3 | 2.3, 1.8, 2.1 |

| At a load of 60 to 110 | Before | After | MooseFS | CephFS, once |
| --- | --- | --- | --- | --- |
| Core-seconds a GB, in the system's own processes | 16.4, 20.7, 19.1 | 15.8, 17.0, 15.9 | 17.7, 18.8, 18.4 | 29.6 |
| Overhead at p99, s | 4.3, 6.4, 4.9 | 3.9, 4.6, 3.2 | 6.0, 5.3, 6.0 | 11.9 |

**So every target is still missed.** Wick costs about what MooseFS does, and on the quieter machine its frames wait longer: 1.1 to 3.4 times at p50, and 1.5 to 2.1 at p99. The gain is about a sixth of all core-seconds, and none at p99.

What is left is the count of misses, at four wakings each. A frame's own fifth, and all that the leading frames read, cannot be guessed.

A C program read 640 MB of a cold 1 GB, as unaligned tiles of 40 KB with 16 threads, at 211 MB/s, under a load of 80. Warm, it read 1,470 MB/s and then twice 4,050, where a local disk's cache gave 11,000 to 12,000.
The node's one loop still writes every byte into the store, at 0.7 core-seconds a GB on the slower machine, and its other work for each tile is on that loop too. So 800 MB/s probably needs couriers that write the store.

## Not done

| Idea | By the profile, of all that Wick spends |
| --- | --- |
| Keeping a store's descriptor in the library | 3%. Programs close and replace what they do not know |
| A miss in shared memory, with a futex | It has the same two wakings as the `ioctl`, so at most 3% |
| A flat table for the cache of chunks; mapping a store's bits | 2%; 1% |
| Not hashing all 64 leaves' hashes for a chunk's first tile | 1% |
