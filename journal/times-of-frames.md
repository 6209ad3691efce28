# The times of frames, on a machine of their own

## The question

[Shared machines](cost-of-a-tile.md#what-it-all-gains) had shown twice MooseFS's overhead. What is it on a quiet one, and what do [sweeps](pushing-guesses.md#sweeps), reads in the job's own thread and
[a folder's verdicts](opening-textures.md) gain together? `86b1453a` and those changes ran this in turns, on 32 virtual cores. MooseFS ran just after the newer one.

    bench/frames/run.py --shape pool --clean --against moosefs

| | Before | After | MooseFS |
| --- | --- | --- | --- |
| Overhead at p50, s | 1.61, 1.27, 1.63 | 1.12, 1.22 | 1.52, 1.08 |
| At p99 | 7.63, 3.88, 4.37 | 4.20, 4.20 | 4.88, 4.36 |
| A mapped frame, at p50 | 2.25, 2.26, 2.67 | 1.71, 1.82 | 1.48, 1.16 |
| The slowest frame after the first wave | 2.57, 3.06, 2.91 | 1.90, 1.97 | 2.06, 1.29 |
| Core-seconds a GB | 25.1, 20.2, 22.6 | 19.2, 20.3 | 28.1, 22.8 |
| Requests of FUSE, in thousands | 322, 313, 307 | 295, 291 | |
| Stolen | 19%, 0%, 3% | 0%, 1% | 6%, 8% |

The first round's run of the newer code was cut off by a limit of 110 s during MooseFS's turn, and gave no figures. It may have left idle processes behind.

**The ratios are 0.74 and 1.13 at p50, 0.86 and 0.96 at p99, and 0.68 and 0.89 for core-seconds.** The targets are 1, 0.5 and 0.5, and MooseFS lost more to the host. So p50 is about level, and the others are missed.
The p99 did not move. It is a mapped frame of the first wave, which has nothing cached to sweep.

Writing a frame's output takes 46 to 49 ms more than on a local disk, and saving it and reading it at the desk 27 to 31. Both are less than MooseFS takes, and together a fifteenth of the overhead. So outputs were again left alone.

## What lost

[The patch](times-of-frames.patch) has each of these behind a letter in `WICK_X`. They ran in the same three rounds.

| The pool | p50, s | p99 | Core-seconds a GB | Requests, in thousands |
| --- | --- | --- | --- | --- |
| As kept | 1.12, 1.22 | 4.20, 4.20 | 19.2, 20.3 | 295, 291 |
| `k`: while holders are fast, a miss in a chunk that holds five such tiles fetches all of it | 2.22, 1.26, 1.67 | 5.33, 4.23, 5.68 | 28.4, 22.2, 22.7 | 279, 273, 277 |
| `a`: the mount reads around every large mapping | 0.36, 0.85, 1.13 | 5.05, 4.07, 4.62 | 18.7, 19.0, 18.9 | 286, 280, 280 |

A model with no mates and no limit on the cache had promised that `k` would halve a later frame's misses. In a small pool it saved a quarter of the requests, and put 57% more bytes on the wire.

`a` may gain a little, and would delete code. But it changes every program that maps a file, and linkers and databases were not measured.

| `--shape gigabyte` | The tiles' overhead, s | The processor's core-seconds a GB |
| --- | --- | --- |
| As kept | 1.01, 1.59, 1.13 | 4.6, 4.8, 4.7 |
| `o`: past 200 MB/s, couriers read every part | 1.82, 1.05 | 5.6, 6.0 |
| `of`: they also allocate the store's pages | 1.16, 1.00 | 6.3, 6.1 |

Writing the store is over a third of the node's loop there, and most of that is allocating pages. Moving that away gained less than the noise, and cost a third more.
The frame ran at 183 to 190 MB/s, against a target of 800. **This benchmark cannot show that target,** since its Python takes about 4 s on a local disk. The overhead alone would allow 600 to 1,000 MB/s.
