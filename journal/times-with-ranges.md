# Times with the path for ranges

`1597a489` came before [the path for ranges](path-for-ranges.md), stored leaf hashes, live profiles, the store of pages and kept names, and `3ef9216c` has them all. Each ran these three times, in turns, on a quiet 32-core machine.
There was no warm-up, every output was checked, and the host stole up to 7%.

    bench/frames/run.py --shape pool --clean --frames 36 --texture-mb 1000
    bench/frames/run.py --shape gigabyte --clean --texture-mb 2000
    bench/programs/round_trips.py true gcc ar gzip --rounds 9 --far-ms 2

| | Before | After |
| --- | --- | --- |
| A pool's frames: overhead at p50, s | 2.81, 2.40, 2.79 | 1.67, 1.06, 1.86 |
| At p99 | 7.52, 6.47, 7.14 | 5.68, 5.38, 5.97 |
| Core-seconds a GB, in all processes | 36.5, 30.4, 31.1 | 28.3, 27.3, 29.8 |
| Of those, in servers | 7.0, 6.3, 6.6 | 4.9, 4.9, 5.1 |
| In processors | 26.8, 23.0, 23.9 | 22.7, 22.2, 23.4 |
| One cold frame of 1 GB: overhead, s | 1.67, 1.90, 1.84 | 1.17, 0.59, 1.40 |
| Its MB/s, over the whole run | 179, 157, 180 | 196, 205, 163 |
| Its core-seconds a GB | 13.5, 14.5, 13.1 | 10.4, 9.5, 11.8 |
| Four short jobs' mean overhead, ms | 26.1, 28.6, 28.5 | 28.4, 27.1, 27.3 |

**Frames gain about two fifths at p50, and a fifth at p99.** That is far from the aim of half the best peer's cost. The processors' cost in a pool has hardly moved, and is now four fifths of the whole. It is more than twice what smaller runs on a busy machine gave.
A fresh virtual machine's first use of each page is [under a tenth of it](cost-of-a-tile.md), in a first run.

**These short jobs gain nothing.** Their programs are the processor's own, so they look up few names. Kept names show [in counts](kept-names.md) for software in the name space, and have not been timed.

## Against MooseFS

A first attempt allowed 60 s for a run, which takes 70. A second gave these ratios of Wick to MooseFS, for the first command with `--against moosefs`, three times in turns. CephFS was not run.

| | `1597a489` | `852477c7` |
| --- | --- | --- |
| Overhead at p50 | 1.86, 2.65, 2.38 | 1.57, 2.03, 2.00 |
| At p99 | 1.79, 1.37, 1.33 | 1.25, 1.37, 1.36 |
| Core-seconds a GB | 1.16, 1.01, 1.00 | 0.96, 0.97, 0.99 |

Both systems took about 28 core-seconds a GB there, against 9 to 14 on other machines.
