# Targets for 0.2.0

[The figures](figures-of-0.2.0.md) have the methods. A figure marked *busy* was taken beside other work, at a load of 45 to 250
on 32 cores, and is only a rough guide.

## Real programs

These are the mix's overheads in milliseconds, at p50 and p99. The first three rows took turns on one VM.

| Commit | Runs |
| --- | --- |
| 0.1.0 | 105, 864; 98, 811; 109, 906 |
| `bb7cb0d`, before claims on single names | 66, 184; 67, 204; 74, 217 |
| `a725c87` | 93, 354 (the VM's first run); 64, 164; 63, 155; 61, 163 |
| 0.1.0, on a VM whose host starved it | 588, 6,574; 264, 3,129; 85, 759 |
| `4c2bd40`, in turns with those | 101, 354; 295, 1,057; 79, 270; 108, 309 |

One run of an earlier build, on a VM that waited 936 s for its host in all, reached 17.5 s at p99 with no failure.

| Work | Target | Measured | Verdict, and the bottleneck |
| --- | --- | --- | --- |
| The mix, p50 | 25 ms | 61 to 64 | **Missed.** The control is 7 to 10, and about 17 is the launch, the commit, the report and the read. The rest is mostly [FUSE crossings](first-runs.md#what-is-left), at 50 to 115 µs each, of which the waking of a virtual core is the largest part |
| The mix, p99 | Control + 50 ms | Control + 113 to 126 | **Missed.** A cold `toolchain` sets it: [40 MB cost its processor 220 ms of work](short-transfers.md), with a flat profile. `unpack` and `make` come next |
| Each kind's p50 | 35 ms | 36 to 125 | **Missed** by all, `query` and `script` narrowly. `gcc` and `wrapper` are level with 0.1.0, which knew GCC by name, but for 10 ms more on a warm processor |
| Round trips, cold | 10 | `python` 16, `clang` 19, `make` 17 | **Missed.** Nine are in every job. [A hot directory's lookups](name-claims.md) are most of the rest |
| Round trips, first of a kind | Python 32, Clang 11 | 44; 19 | **Missed;** they were 96 and 34. [Two for each package's folder](first-runs.md#what-is-left) |
| Blender in the name space | +0.6 s; +3% | +0.74 s; +2%. Earlier builds: +0.32 and +0.37 s | Warm met. Cold met in two runs of three. Its first run ever is +2.1 s |
| 300 MB of textures | +0.3 s; +3% | +0.40 s; -1% | Warm met. Cold **missed**: [new pages and the cost of each packet](cold-bytes.md) |
| Imports | +0.4 s; +3% | +0.43 s; +57%. Earlier builds: +20 to 39% warm | **Missed.** 1,340 requests cross FUSE |
| `venv` | +10% | +24 to 48% | **Missed.** 14,500 requests cross FUSE; it waits only 0.13 s for servers |
| Ninja with GCC; with Clang | +15% | +40% for both | **Missed.** [Ninja's one thread waits about 15 ms for each job](builds.md). More slots than cores was not run |
| Ninja, all ccache hits | 1.5 s | 2.8 s | **Missed,** for the same reason |
| Writing 1 GB | 1 GB/s | 700 to 910 MB/s | **Missed.** [One disk holds both copies](large-writes.md) |
| Eight frames read 1.2 GB | 2 GB/s; +10% | About 0.45 GB/s; +8% | Warm met. Cold **missed**: [two holders send 2.1 GB/s in all](crowds.md) |
| `stat` | A million a second | 5.7 to 7.1 million | Met |
| One mapped file | One copy | 200 MiB | Met, with Linux 6.9 and `CAP_SYS_ADMIN` only |
| Eight frames run `mkdir -p` | No stall | 45 to 53 ms with no loss, *busy* | Met. A loop on a `mkdir` lock still takes about 0.8 s |
| A restarted peer | A few round trips | 90 ms, from 4 s, *busy* | Met |
| `ls -l` of 8,400 names; of 2,000 being written | No cliff | 0.3 s; 0.05 s, *busy* | Met. 300 listers ran only in small, in the simulator |
| Many open outputs | No extra bytes | 1.0 times | Met, up to about 1,100 outputs |
| Slurm on MooseFS | 2 times on each kind; 10 at p99 | 4.2 to 21 times; 35 | Met, in one round on 8 nodes, on `9875e93` |
| Separate machines | Confirm | p50 115 and p99 575 with 150 processors; 160 and 920 with 700 | Slower, on a slow tunnel. 0.1.0 was not run there |

[Programs outside the benchmark](first-runs.md) had cliffs of up to 883 round trips. [Most are gone](name-claims.md). SQLite still waits three for
each `fsync`.

One script that nothing was tuned on runs `rsync -a` of 140 headers, zips the copy and hashes it. At 2% loss and a 1 ms round trip, on one
processor, three runs took 300 to 337 ms, against 3,451 to 3,574 for 0.1.0, not in turns. A local disk took 105. All hashes were equal.

## Servers

| Work | Target | Measured | Verdict, and the bottleneck |
| --- | --- | --- | --- |
| Small calls, 1 to 8 cores | 6 times; a million | 9.5 times and 423,000; 503,000 at 2% loss; 1.7 million in batches | The ratio is met for reads that recur, and is 5.8 for others. A million is **missed**: [Linux's UDP path](reply-cache.md) is three quarters of a shard's 9 to 14 µs |
| File bytes | 3 GB/s from one server | 2.1 GB/s from three | **Missed.** The cost of each packet, at both ends |
| A hot directory | 3 times | 9.5 times | Met for reads that take no lease. A mount's leased reads still run on the first loop |
| Changes, 1 to 8 cores | 4 times | 1.6 times | **Missed.** One loop applies them. Groups on several loops are not built |
| More groups while running | Built | Up to 48 | Met. Their gain on more than 12 servers was not measured |
| Five times the peak | 95%; twice the p99 | 64% of jobs and 82% of calls; p99 18 s; one job failed | **Missed.** [Probably the tunnel](separate-machines.md), which was not measured. Five times the calls alone were all served |
| Twice the capacity | Twice the usual p99 | 489, 571 and 770 ms, or 3 to 5 times. An earlier build on a slower VM: 1,193 | **Missed,** from 7.5 s. Not profiled further |
| A leader fails | 350 ms | 432 to 497 for calls and 407 to 466 for jobs' p99. An earlier build: 537 and 509 | **Missed.** [The 330 ms lease, then the successor's backlog](failover.md) |
| No false election at five times the peak | An hour | None in 15 s | Not shown. With 5,000 nodes, leaders changed a few times unexplained |
| Most servers restart | 2 s | 6.8, 6.9 and 9.4 s; 5.3 to 7.9 on another VM | **Missed, and slower than 0.1.0,** which took 5.8 to 6.6 in turns with it. [A backlog of 200,000 calls, and a handshake for each node and group](failover.md) |
| A server's memory | Level | 228, 239 and 247 MiB by thirds of the hour at 1,012 nodes. With 3 servers, 228, 267 and 283 in 24 minutes | **Missed.** [Kept replies are now level](server-memory.md), and the rest rose with the data on its disk. A busy processor was [still filling its table of ended processes](outside-check.md#the-hour-on-separate-machines) |
| 5,000 nodes | The peak's figures; no growing cost | 220 and 852 ms with no long tasks; 482 and 9,841 with them | No node's cost grows. With long tasks **missed**: two of the machines were saturated |
| 40 million files | The peak's figures | 433 and 1,694 ms, against 355 and 1,557 without reading them | Near that slow rig's own figures. The files had 32 bytes |

## Faults and wrangling

All but the last three rows are *busy*.

| Work | Target | Measured |
| --- | --- | --- |
| A close with 10,000 descriptors | As with none | 3.3 ms for both |
| A dead processor's log | All but 2 s | 0.15 to 0.95 s lost |
| A failed job with 50,000 dependants | No elections | None, and 1,909 tasks a second |
| A restart with 19 million tasks | No storm | A job ran after 1.0 to 1.8 s |
| A service moves | 5 s | 3.1 to 3.4 s |
| gcov; SQLite under faults | 200 runs; every row | Both met |
| `..` through a directory of mode 0 | Refused | **Not done.** [Linux checks it only with `default_permissions`](five-rules.md), at a round trip for each path through a busy directory |
| A thin kernel | Under 5,000 lines | **6,600.** It no longer follows leaders or has shards, but has gained pacing, parity and the check of the clock |
| The outside check | An hour at 1,012 nodes, on the final commit | **Not on the final commit.** [The hour on `df90cd5`](outside-check.md#the-hour-on-separate-machines) gave no wrong answer in 2.87 million operations and 117 faults, but broke the rule `levels` three times. Later fixes had only short runs |

## Slower than 0.1.0

Besides the restart of most servers, above, these are slower. Each was measured in turns with it, two or three times, on a quiet 8-core VM.

| Work | 0.1.0 | Now | Why |
| --- | --- | --- | --- |
| Tasks that do nothing, each second | 916 to 1,096 | 659 to 767 | [Each sandbox has more mounts](builds.md). The profile is flat |
| `cp -r` of 559 files on a workstation's mount | 3.0 to 3.4 s | 4.6 to 5.1 s | A pending version and its naming are two commits |
| `tar x` of them there | 3.5 to 5.2 s | 5.4 to 5.5 s | The same, and a commit for each exclusive create |
| Batched lookups each second, on `wick up`'s defaults, with no loss | 484,000 to 605,000 | 373,000 to 454,000 | Each server's first loop is full in both. A lookup costs it about 7 µs instead of 6, and no function has a tenth of that |
| The first read of 1.26 GB that has just been written, against `bb7cb0d` | 0.9 s | 2.2 s | [Long uploads stay out of the servers' memory](large-writes.md) |
