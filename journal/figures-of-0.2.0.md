# Figures of 0.2.0, and of builds on the way to 0.3.0

[Performance](../docs/performance.md) has the current figures.

*Job overhead* is the time from launching a job until its output has been read, less the time that the same command
takes on a local disk. Unless a section says otherwise, the figures have 2% packet loss each way and a round trip of 1 ms. They
come from 32-core AMD EPYC virtual machines that ran nothing else, and every output was checked.

The first table below is of `eab1873c`, and so are those of heavy frames and of a desk. The rest were measured before many fixes. Those give each file a third copy, add a round trip
to each job, pad each write to 4 KiB, send more of a mount's writes through Linux's page cache, and commit a job's temporary files.

Jobs then shared one copy of each large file's pages, which they now do only in sealed trees. So other programs that read large files are
[slower than these figures say](profiles-and-shared-pages.md#why-shared-pages-were-deleted).
[The benchmarks' page](../bench/README.md) describes each scenario, and [the journal](targets-of-0.2.0.md) sets the
figures against their targets.

## The studio at its peak

    wick up --servers 12 --processors 700 --workstations 300 --slots 1
    wick bench studio --duration 20s

One machine holds 12 servers, 700 processors and 300 workstations. [The load](../docs/guide/bench-studio.md) is 2,000 jobs a minute,
of twelve kinds, and 60,000 other calls a second. Long tasks hold 595 processors, and the jobs land on about 180, a quarter of them cold. No job or
call failed. The *control* is the same measurement of jobs that never leave the workstation, so it shows what the busy
machine alone adds.

Each range covers three runs.

| Milliseconds | p50 | p99 |
| --- | --- | --- |
| **Overhead of all jobs** | **59 to 62** | **165 to 171** |
| On a cold processor | 70 to 71 | 170 to 192 |
| On a warm processor | 56 to 59 | 128 to 146 |
| The control | 8 to 9 | 35 to 43 |
| A call | 1.4 | 9 to 10 |

The next table sets [an earlier commit](cost-of-the-fixes.md) against release 0.1.0 (commit `7bee117`), in alternated runs on another machine.

| Milliseconds | p50 | p99 | 0.1.0, p50 | 0.1.0, p99 |
| --- | --- | --- | --- | --- |
| Overhead of all jobs | 61 to 64 | 155 to 164 | 98 to 109 | 811 to 906 |
| The control | 7 to 10 | 36 to 51 | 9 to 13 | 57 to 83 |
| A call | 1.4 | 9 to 14 | 1.5 to 1.8 | 13 to 21 |
| On a cold processor | 69 to 70 | 168 to 203 | 119 to 121 | 894 to 906 |
| On a warm processor | 55 to 58 | 144 to 156 | 77 to 96 | 754 to 909 |
| `gcc` | 43 to 47 | 74 to 100 | 43 to 48 | 93 to 112 |
| `clang` | 57 to 62 | 93 to 160 | 74 to 90 | 131 to 176 |
| `toolchain` | 105 to 110 | 197 to 233 | 408 to 434 | 619 to 687 |
| `wrapper` | 46 to 49 | 86 to 99 | 45 to 49 | 90 to 105 |
| `make` | 95 to 100 | 136 to 192 | 190 to 227 | 300 to 318 |
| `link` | 98 to 105 | 139 to 151 | 187 to 209 | 284 to 347 |
| `unpack` | 118 to 125 | 165 to 205 | 638 to 761 | 942 to 1,113 |
| `render` | 58 to 64 | 88 to 125 | 97 to 105 | 204 to 233 |
| `filter` | 48 to 51 | 80 to 101 | 84 to 96 | 145 to 190 |
| `python` | 86 to 94 | 126 to 149 | 273 to 333 | 423 to 495 |
| `script` | 38 to 40 | 54 to 65 | 57 to 63 | 91 to 111 |
| `query` | 36 to 37 | 56 to 72 | 58 to 61 | 128 to 162 |

A kind has about 42 jobs in a run, so its p99 is its slowest job.

**A virtual machine's first run is slower,** since its host must supply each page of memory as it is first touched. Its
overhead is 93 ms at p50 and 354 at p99, and its control's is 15 and 116. The tables leave that run out.

## Heavy frames

    bench/frames/run.py

The frames start on a cold pool, and read scattered tiles of shared textures. Each takes about 1 s on a local disk. The network has an MTU of 1,500 and no offload.

| 144 frames, three runs | |
| --- | --- |
| A frame's overhead, p50 | 2.8 to 2.9 s |
| p99 | 5.8 to 9.8 s |
| Useful MB each second | 936 to 1,157 |
| Bytes on the wire for each useful one | 0.9 to 1.0 |
| Core-seconds for each useful GB | 13.4 to 14.3 |
| A compile's p99 beside them | 277 to 752 ms |
| The same for a local compile | 90 to 313 ms |

## A desk

    bench/desk/run.py

| On a workstation's mount, three runs | |
| --- | --- |
| A small file in `tar x`; `cp -r`; `rm -r` | 5.7 to 6.2; 4.4 to 5.4; 3.6 to 4.6 ms |
| In `unzip`; `rsync`; `git commit` | 9 to 10; 16 to 19; 22 to 25 ms |
| Saving 200 MB | 525 to 615 MB/s |
| Playing frames of 12 MB | 1,423 to 1,545 MB/s |

## Against Slurm on MooseFS

    bench/studio/rival.py --rounds 1 --duration=15s

The same 120 jobs went through each, on 8 nodes. Every kind's p50 was at least 4 times lower in Wick.

| Overhead in milliseconds | p50 | p99 |
| --- | --- | --- |
| Tuned Slurm on MooseFS | 731 | 3,838 |
| Wick | 51 | 109 |

## Other programs

    bench/programs/run.py CASE...

*First* is the job's first run in a new cluster, *cold* is a run on restarted processors, and *warm* is the run after that.
In the first six rows all but the first run are medians of three. The other rows are from one run each.

| Seconds | Local | First | Cold | Warm |
| --- | --- | --- | --- | --- |
| `tar c` of 144 small files | 0.01 | 0.09 | 0.07 | 0.06 |
| `cp -a` of them | 0.01 | 0.19 | 0.15 | 0.15 |
| `git clone` of them | 0.03 | 0.24 | 0.22 | 0.19 |
| FFmpeg encodes 24 frames | 0.23 | 0.34 | 0.36 | 0.28 |
| CMake configures and builds one file | 0.44 | 0.65 | 0.70 | 0.68 |
| Importing numpy, scipy and pandas | 0.77 | 2.49 | 1.20 | 1.21 |
| A frame in Blender, installed in the name space | 3.64 | 5.73 | 4.38 | 3.70 |
| A frame with 300 MB of textures | 2.57 | 3.45 | 2.97 | 2.55 |
| `python3 -m venv` | 3.71 | 4.93 | 4.62 | 5.50 |
| `ninja -j8` on 220 C files, each through `wick run`, with GCC | 5.43 | 7.76 | 7.56 | 7.62 |
| The same with Clang | 4.66 | 7.47 | 6.71 | 6.53 |
| The same with ccache, whose cache the first run fills | 0.27 | 13.24 | 2.87 | 2.79 |
| Writing 1 GB | 0.47 | 1.43 | 1.10 | 1.30 |
| Eight frames each read the same 1.2 GB | 0.39 | 2.98 | 3.08 | 0.42 |

Sixty-two tasks on one processor make 6.7 million calls of `stat` a second over 2,000 names, and 5.7 to 6.4 million over
300,000. A local disk gives 6.9 and 6.2 million.

## Faults and overload

    bench/studio/run.py SCENARIO --seed 1 --seconds 15

Each range covers three runs at the peak, on 1,012 nodes, alternated with the baseline's where that is given. No job fails.

| Scenario | Figure | This release | 0.1.0 |
| --- | --- | --- | --- |
| `faults`: three leaders are paused, cut off and killed in turn | The longest call from a node that was not cut off | 432 to 497 ms | 716 to 1,022 ms |
| | Overhead p99 | 407 to 466 ms | 1,341 to 1,843 ms |
| `restart`: eight servers of twelve are killed and started again | From their start to the end of the last slow call | 3.8 to 5.05 s, in `eab1873c` | 5.8 to 6.6 s |
| `overload`: servers with one core each are offered 500,000 to 950,000 calls a second | Calls served each second | 345,000 to 394,000 | |
| | Overhead p99 | 489 to 770 ms | |

In two of the `overload` runs, so many calls were waiting that the benchmark left others unsent. No other call failed.

In one run of `idle`, the cluster was up in 4.1 s and used 0.35 cores. A processor had 2 MB of private memory.

## A server's cores

`bench/cores/run.py WORK --cores 1 8 --seconds 3` ran once for each row, with three servers and no delay. Only the second row has loss.

| Each second | Options | 1 core | 8 cores |
| --- | --- | --- | --- |
| Lookups in one directory, from 640 clients with one call each | `--threads 20 --depth 32 --apart` | 45,000 | 423,000 |
| The same at 2% loss | Also `--loss 2` | 25,000 | 503,000 |
| The same directory, from 20 clients with 64 calls each | `--threads 20 --depth 64` | 145,000 | 1,683,000 |
| Lookups among a million names | `--threads 20 --depth 32 --names 1000000` | 40,000 | 231,000 |
| Changes | `--threads 8 --depth 4` | 43,000 | 67,000 |
| MB saved | | 394 | 946 |
| MB read | | 626 | 2,092 |

## On separate machines

`bench/studio/machines.py` ran each load once, for 15 or 20 s, on up to 28 virtual machines with 12 servers. Their network is a
tunnel with a round trip of 2 to 3 ms, which moves a few hundred Mbit/s, and their hosts took up to half of their time. So compare
these rows only with each other.

| Servers | Load | Overhead p50, ms | p99 |
| --- | --- | --- | --- |
| 4 cores, holding 40 million files of 32 bytes | The peak, on 1,000 nodes | 355 | 1,557 |
| | With calls, and one kind of job's inputs, drawn from all the files | 433 | 1,694 |
| | 5,005 nodes, with no long tasks | 220 | 852 |
| | 5,005 nodes, with 4,000 long tasks, which saturated two machines | 482 | 9,841 |
| 8 cores | The peak, with no long tasks | 160 | 920 |
| | Five times the calls, all of which were served | 320 | 1,400 |
| | Five times the jobs and the calls, of which 64% and 82% were served | 9,400 | 18,000 |

An idle processor uses under 1 ms of a core and sends about 3 packets each second, among 5,000 nodes as among 1,000.
