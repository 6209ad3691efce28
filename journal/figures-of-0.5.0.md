# Every run for 0.5.0

[Performance](../docs/performance.md) sums these up, and [the targets](targets.md) judges them. Each sitting had a new 32-core AMD EPYC virtual machine with 128 GB, which ran nothing else, on a shared host.
Where there are two commits they took turns, the older first, three times each unless a section says otherwise. There was no warm-up, so the older commit paid for the machine's first use of each page. Cells give the runs in order, and pairs are p50/p99.

Every output was checked. No job or call failed, except where the baseline's table says so.

    scripts/install-packages build demo test
    apt-get install -y sox librsvg2-bin pngquant webp assimp-utils libimage-exiftool-perl glslang-tools graphviz \
      slurmctld slurmd slurm-client munge distcc moosefs-master moosefs-chunkserver moosefs-client moosefs-cli
    make && cmake --build build --target bench_calls

## The final code against 0.4.0 and MooseFS

`81d967d6` and `b83a5f6e` ran the first two, both with the newer scripts. Only the newer ran the third.
The cores waited for the host 194, 66 and 6 s in 0.4.0's runs, and 79, 21 and 426 s in the others, which were twice as long.

    bench/studio/run.py untuned --seconds 10
    bench/frames/run.py
    bench/frames/run.py --shape pool --clean --against moosefs

| Milliseconds | 0.4.0 | `b83a5f6e` |
| --- | --- | --- |
| Untuned programs' overhead | 56/178, 64/209, 63/205 | 74/242, 59/198, 419/1,089 |
| The control | 17/136, 21/143, 19/150 | 19/149, 17/174, 111/1,210 |
| A call | 1.4/8.6, 1.9/41, 1.6/15 | 2.2/80, 1.7/27, 120/1,354 |
| 48 frames at once: overhead, s | 5.78/9.61, 3.27/9.56, 2.95/5.97 | 3.31/6.86, 2.88/5.91, 2.97/6.23 |
| Stolen meanwhile | 32%, 4%, 1% | 7%, 0%, 1% |
| Useful MB/s | 740, 917, 1,148 | 1,042, 1,167, 1,125 |
| Core-seconds for each useful GB | 18.5, 16.8, 15.6 | 15.4, 15.8, 14.7 |
| A compile beside them | 288/847, 127/419, 128/509 | 138/554, 112/296, 118/464 |
| A local one | 68/215, 40/124, 40/144 | 41/105, 40/177, 40/141 |

| The clean pool | Wick | MooseFS | The ratio |
| --- | --- | --- | --- |
| Overhead at p50, s | 1.30, 1.30, 2.06 | 1.02, 0.92, 1.55 | 1.28, 1.41, 1.33 |
| At p99 | 3.98, 4.65, 4.34 | 4.27, 4.70, 12.36 | 0.93, 0.99, 0.35 |
| Core-seconds for each useful GB | 18.8, 21.9, 20.0 | 24.1, 24.7, 27.3 | 0.78, 0.89, 0.73 |
| Stolen | 1%, 1%, 16% | 7%, 4%, 43% | |

**Neither load is faster than in 0.4.0, beyond the noise.** The frames' gain in the next section does not show where 0.4.0 had a quiet host too. The host disturbed the last run most, and its control was as slow as its jobs at p99.

## An earlier sitting, with the tuned kinds

`81d967d6` and `2013c2d6` ran these, both with the newer scripts. **There are only two runs of each,** since the builds were slow and time ran out.
The cores waited for the host 39 and 32 s in 0.4.0's runs, and 3 and 14 s in the others, which favours 0.5.0.

    bench/studio/run.py untuned peak --seconds 10
    bench/frames/run.py

| Milliseconds | 0.4.0 | `2013c2d6` |
| --- | --- | --- |
| Untuned programs' overhead | 73/224, 67/235 | 62/201, 67/252 |
| The control | 19/168, 18/134 | 19/166, 16/143 |
| A call | 2.1/55, 1.7/20 | 1.6/18, 2.0/28 |
| `sox` | 58/103, 52/84 | 50/85, 56/102 |
| `rsvg` | 95/164, 87/130 | 87/211, 105/165 |
| `pngquant` | 49/80, 45/78 | 49/88, 42/80 |
| `cwebp` | 60/104, 60/97 | 54/78, 57/104 |
| `assimp` | 118/198, 112/248 | 89/201, 88/186 |
| `exiftool` | 148/236, 149/247 | 142/206, 161/316 |
| `glslang` | 78/141, 73/166 | 71/111, 64/111 |
| `dot` | 46/92, 45/68 | 42/87, 46/83 |
| The tuned kinds' overhead | 107/256, 96/214 | 66/182, 70/187 |
| On a cold processor | 113/286, 102/246 | 77/167, 80/200 |
| The control | 10/59, 11/45 | 9/53, 9/45 |
| A call | 1.8/33, 1.7/17 | 1.5/12, 1.5/17 |
| 48 frames at once: overhead, s | 3.46/6.41, 3.36/6.58 | 2.78/6.53, 2.64/7.83 |
| Useful MB/s | 1,051, 1,049 | 1,103, 1,064 |
| Core-seconds for each useful GB | 17.5, 16.3 | 15.6, 15.7 |
| Bytes on the wire for each useful one | 0.91, 0.90 | 0.95, 0.96 |
| A compile beside them | 139/616, 135/418 | 171/599, 127/663 |
| A local one | 46/163, 42/113 | 53/299, 44/183 |

The tuned kinds gained a third at p50, and the frames a fifth. **The untuned programs gained nothing beyond the noise, and the frames' p99 may have risen.**

## An earlier commit against 0.4.0

`81d967d6` and `90f9c263` ran these. The machine's cores waited for the host 1, 31 and 9 s in the first's runs, and 13, 26 and 32 s in the second's. Both used the newer scripts for the desk.

    bench/studio/run.py untuned restart --seconds 10
    bench/desk/run.py --rounds 1 --work files git save play
    bench/desk/looks.py --rounds 5

| Milliseconds | 0.4.0 | `90f9c263` |
| --- | --- | --- |
| Untuned programs' overhead | 61/207, 62/182, 62/173 | 59/189, 71/228, 68/184 |
| The control | 19/133, 15/143, 15/140 | 16/143, 20/177, 18/137 |
| A call | 1.4/11, 1.8/26, 1.7/17 | 1.7/19, 2.2/54, 2.2/23 |
| `sox` | 49/103, 53/104, 51/84 | 44/69, 51/84, 47/89 |
| `rsvg` | 76/150, 86/191, 80/130 | 79/156, 92/164, 98/226 |
| `pngquant` | 38/66, 38/56, 43/65 | 43/88, 48/89, 46/83 |
| `cwebp` | 53/73, 52/108, 53/78 | 57/90, 62/152, 60/90 |
| `assimp` | 106/200, 105/354, 104/147 | 84/147, 92/157, 93/163 |
| `exiftool` | 157/215, 147/194, 141/215 | 128/225, 161/363, 139/197 |
| `glslang` | 72/115, 65/104, 60/105 | 67/106, 76/121, 66/141 |
| `dot` | 38/56, 44/97, 41/78 | 41/60, 49/110, 44/77 |
| A restart: until the last call of over 350 ms ended, s | 4.62, 5.07, 4.91 | 4.93, 4.55, 4.77 |
| The longest call in it | 3,336, 3,377, 3,092 | 3,339, 2,982, 3,840 |
| A job's overhead in it | 205/4,511, 192/3,420, 180/4,487 | 197/4,528, 157/3,812, 149/3,842 |

Only `assimp`, which lies in the name space, gained in every run. `cwebp` lost in every run, though not in the final code's. No cause was sought, since these programs may not be profiled.

| A desk | 0.4.0 | `90f9c263` | A local disk, in all six |
| --- | --- | --- | --- |
| `tar x`, ms a file | 5.01, 5.62, 5.57 | 5.49, 5.46, 5.41 | 0.06 to 0.09 |
| `cp -r` | 4.10, 4.58, 4.61 | 4.78, 4.60, 4.87 | 0.05 to 0.07 |
| `rm -r` | 3.49, 3.69, 3.81 | 3.75, 3.76, 3.95 | 0.04 to 0.07 |
| `git clone` | 6.93, 7.46, 7.95 | 7.57, 7.56, 7.51 | 0.94 to 1.17 |
| `git checkout` | 8.11, 8.70, 8.95 | 8.76, 8.62, 8.92 | 0.10 to 0.16 |
| `git status`, just after it | 1.30, 1.49, 1.39 | 0.34, 0.37, 0.33 | 0.05 to 0.10 |
| Changes for each file of `tar x` | 2.21 | 1.21 | |
| Saving, MB/s | 589, 611, 554 | 569, 585, 581 | 2,680 to 3,344 |
| Playing, MB/s | 1,171, 1,177, 1,207 | 1,119, 1,152, 1,070 | 8,556 to 10,266 |

**Playing was slower in every run,** by 5% at the median, and `cp -r` by 4%. Halving a small file's changes gained it no time. Neither is explained.

| Warm looks, ms (times a local disk) | 0.4.0 | `90f9c263` | With the index |
| --- | --- | --- | --- |
| `ls -lR` | 820 (39), 814 (40), 841 (43) | 421 (20), 375 (15), 379 (14) | 75 (3.4), 66 (2.9), 75 (3.2) |
| `git status` | 221 (23), 226 (21), 214 (22) | 216 (21), 210 (19), 212 (19) | 66 (5.6), 61 (6.5), 60 (5.1) |
| `gcc -E` | 201 (3.7), 224 (3.1), 183 (3.5) | 223 (2.6), 206 (2.6), 232 (2.8) | 83 (1.0), 87 (1.2), 106 (1.7) |
| Imports | 429 (3.1), 478 (3.6), 449 (3.3) | 467 (2.5), 474 (3.0), 506 (3.3) | 288 (1.6), 221 (1.6), 289 (2.1) |
| Imports from a sealed tree | 464 (3.4), 487 (3.5), 481 (3.4) | 377 (2.4), 402 (2.9), 420 (2.8) | 272 (1.4), 218 (1.6), 265 (1.7) |

The local runs were slower in the newer commit's turns, by up to a half, which flatters its ratios. By the milliseconds, only `ls -lR` and sealed imports gained without the index.

## Against the baseline

`8a3dc92` and `86b1453a` ran these in a network namespace, at an MTU of 1,500. The cores waited for the host under 1 s in each run.

    wick up --servers 12 --processors 700 --workstations 300 --slots 1
    wick fault net --loss 2 --delay 500us
    wick bench studio --jobs-per-minute 2000 --calls-per-second 60000 --duration 10s OPTIONS

The options were `--renders 50 --control 100` for the baseline, and `--kinds gcc,filter --held 0` for the other. So half the jobs compile a source with 20 to 200 headers, and half composite three images of 1 MB.
Each commit used its own generator. The newer one first has each user run each kind once, which the older does not. Wick was tuned on both kinds, and with no long tasks the newer commit put all its jobs on 16 or 17 warm processors.

| Milliseconds | `8a3dc92` | `86b1453a` |
| --- | --- | --- |
| Overhead | 2,653/18,291, 227/18,331, 2,433/17,791 | 44/68, 41/61, 42/70 |
| Compiles | 7,871/19,056, 7,937/18,912, 6,551/18,766 | 39/68, 36/61, 38/81 |
| Composites | 167/320, 172/251, 167/250 | 47/68, 44/62, 45/68 |
| The control | 6/25, 6/25, 7/22 | 8/24, 7/20, 7/27 |
| A call | 1.4/914, 1.4/810, 1.4/12 | 1.4/4.8, 1.3/4.4, 1.4/4.4 |
| Jobs a minute, of 2,000 | 830, 860, 807 | 1,991, 1,998, 1,987 |
| Calls that failed | 81, 78, 0 | 0, 0, 0 |

The baseline's median falls between its two kinds, so it says little.

## Against peers, and the rest

Only `a57982a7` ran these, and a peer took turns with it inside each run. The host was busy in the second and third rounds, when the cores waited for it 44 to 143 s in each turn.
Time ran out in the third round, so some rows have two runs. [Performance](../docs/performance.md) has the commands, and the ranges for backups, snapshots and copying.

| | Wick | The peer |
| --- | --- | --- |
| Untuned programs on 8 nodes, against Slurm on MooseFS, ms | 32/106, 42/104, 34/134 | 251/3,562, 198/3,240, 247/6,656 |
| A build, against distcc, s. A local one took 2.40, 2.84, 2.78 | 3.52, 4.19, 3.80 | 5.04, 4.44, 4.88 |
| One cold frame of 1 GB, against MooseFS: overhead, s | 1.67, 1.55 | 2.06, 0.95 |
| Its core-seconds a GB | 9.8, 10.4 | 13.6, 11.3 |
| One cold frame of OpenEXR, likewise: overhead, s | 0.12, -0.17 | 0.26, -0.13 |
| Its core-seconds a GB | 22.7, 15.2 | 34.2, 19.7 |
| `wick run -- true`, ms | 13.6, 15.9, 14.0 | |
| `faults`: the longest call, ms | 397, 999, 758 | |
| A job's overhead meanwhile | 86/476, 213/1,185, 138/1,068 | |
| 48 frames, while the host stole 13, 18 and 21%: overhead, s | 3.57/6.95, 4.40/7.03, 4.16/8.37 | |
| Their core-seconds a GB | 15.9, 17.6, 17.9 | |

The OpenEXR frame's overhead is smaller than the noise of its local time, so it gives no ratio.
