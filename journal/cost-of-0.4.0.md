# What the fixes of 0.4.0 cost

Release 0.3.0 is `1487993`. The two releases took turns, 0.3.0 first, for one warm-up and then three runs each. Each row below had a new 32-core AMD EPYC
virtual machine with 128 GB, which ran nothing else, on a shared host. Fixes that came after these commits were not measured.

| Commands of one run | 0.4.0 |
| --- | --- |
| `bench/studio/run.py untuned-with-frames --seconds 15`, then `bench/studio/run.py peak faults restart --seconds 12` | `7dd3d357` |
| `bench/frames/run.py`, then `bench/desk/run.py --rounds 1 --work files git save play` | `c5106c35` |

Each was built with:

    scripts/install-packages build demo test
    apt-get install -y sox librsvg2-bin pngquant webp assimp-utils libimage-exiftool-perl glslang-tools graphviz
    make all

No job or call failed in any run or warm-up, and every checked output was right.

## What changed

The fixes were measured only together, and no cause was sought. Three runs give a rough range, so a median just outside it shows little.

- **Slower in every run than in any of 0.3.0's.** The tuned jobs' median overhead rose by 64% at the peak, 70% under `faults` and 55% under `restart`. At the peak, their p99 rose by 39%
  and a call's by 38%, and the control was slower too. The untuned programs' p99 rose by 33%, and the medians of `assimp` and `exiftool` by 36% and 13%.
  The longest call in a restart rose by 23%, `git checkout` by 8%, and the CPU time of a studio run by 7%.
- **A median above the range, but the ranges overlap.** The untuned programs' median overhead rose by 6%, and the p99 under `faults` by 7%. `cp -r`, `git clone` and `git status` rose by 10, 11 and 21%.
- **A median within the range.** Heavy frames' p99, rate and core-seconds; the longest call under `faults`; the time to recover from a restart; `tar x`, `rm -r` and playing.
- **Unclear.** A frame's median overhead is 3 ms above the range at the peak, and 18 ms below it on the cold pool.
  Saving was slower in two runs, and faster in one, than in any of 0.3.0's. In the warm-ups, where 0.3.0 met the new machine first, 0.4.0 was the faster for the untuned programs, and for four of the desk's six kinds of small-file work.
- **Both releases had one restart of over the promised 5 s:** 5.38 s in 0.4.0, and 8.27 s in 0.3.0. That one run makes 0.3.0's range wide. Its other two were faster than any of 0.4.0's,
  as were all three in [the earlier comparison](#an-earlier-comparison).

Cells give the runs in order. The ratios and verdicts leave out the warm-ups.

## Untuned programs beside heavy frames

| Milliseconds | 0.3.0 | 0.4.0 | Ratio of medians | Beyond 0.3.0's range | Warm-ups: 0.3.0; 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| Overhead p50 | 81.0, 72.6, 83.7 | 101.4, 82.6, 86.1 | 1.06 | Median above | 95.9; 75.2 |
| Overhead p99 | 229, 218, 221 | 293, 242, 303 | 1.33 | **Every run above** | 310; 243 |
| Control p50 | 27.6, 24.6, 30.0 | 32.0, 28.8, 29.9 | 1.08 | No | 33.5; 26.1 |
| Control p99 | 257, 171, 259 | 270, 234, 214 | 0.91 | No | 323; 217 |
| A call, p50 | 3.6, 2.6, 3.7 | 5.1, 3.4, 3.7 | 1.03 | No | 4.3; 2.7 |
| A call, p99 | 40.5, 27.2, 56.3 | 113.9, 56.2, 51.5 | 1.39 | No | 72.5; 25.5 |
| A frame's overhead, p50 | 1309, 1093, 1237 | 1523, 1108, 1312 | 1.06 | Median above | 1791; 1144 |
| A frame's overhead, p99 | 3361, 3072, 3060 | 3952, 3044, 3343 | 1.09 | No | 4094; 3028 |
| `sox` p50 | 61, 57, 65 | 68, 61, 68 | 1.11 | Median above | 72; 63 |
| `sox` p99 | 109, 102, 125 | 179, 101, 160 | 1.47 | Median above | 161; 101 |
| `rsvg` p50 | 113, 110, 118 | 133, 113, 113 | 1.00 | No | 123; 107 |
| `rsvg` p99 | 173, 213, 194 | 230, 167, 372 | 1.19 | Median above | 242; 147 |
| `pngquant` p50 | 50, 49, 55 | 63, 52, 56 | 1.12 | Median above | 58; 50 |
| `pngquant` p99 | 98, 88, 97 | 146, 106, 131 | 1.35 | **Every run above** | 121; 82 |
| `cwebp` p50 | 69, 61, 75 | 83, 72, 71 | 1.04 | No | 90; 65 |
| `cwebp` p99 | 150, 150, 146 | 167, 103, 260 | 1.11 | Median above | 182; 109 |
| `assimp` p50 | 92, 94, 102 | 139, 128, 125 | 1.36 | **Every run above** | 131; 121 |
| `assimp` p99 | 229, 149, 181 | 271, 223, 453 | 1.50 | Median above | 383; 164 |
| `exiftool` p50 | 175, 171, 169 | 197, 190, 194 | 1.13 | **Every run above** | 210; 175 |
| `exiftool` p99 | 336, 335, 276 | 339, 277, 342 | 1.01 | Median above | 344; 292 |
| `glslang` p50 | 93, 79, 84 | 108, 92, 92 | 1.10 | No | 127; 87 |
| `glslang` p99 | 154, 131, 175 | 245, 171, 153 | 1.11 | No | 284; 188 |
| `dot` p50 | 59, 46, 57 | 65, 52, 59 | 1.04 | No | 59; 52 |
| `dot` p99 | 113, 85, 129 | 138, 87, 131 | 1.16 | Median above | 145; 109 |
| Local time of `dot`, the shortest | 36, 34, 34 | 37, 34, 36 | 1.06 | No | 36; 33 |
| Local time of `exiftool`, the longest | 230, 232, 230 | 238, 230, 240 | 1.03 | Median above | 244; 231 |

## The peak

The rows for each kind of job, and for its steps, were not kept.

| Milliseconds | 0.3.0 | 0.4.0 | Ratio of medians | Beyond 0.3.0's range | Warm-ups: 0.3.0; 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| Overhead p50 | 60.0, 58.3, 61.1 | 96.3, 98.5, 111 | 1.64 | **Every run above** | 59.4; 129 |
| Overhead p99 | 153, 143, 178 | 203, 213, 270 | 1.39 | **Every run above** | 151; 384 |
| Cold, p50 | 65.2, 65.1, 68.3 | 103, 105, 125 | 1.61 | **Every run above** | 67.7; 143 |
| Cold, p99 | 161, 172, 168 | 195, 232, 270 | 1.38 | **Every run above** | 191; 384 |
| Warm, p50 | 58.6, 56.3, 59.5 | 93.8, 94.5, 105 | 1.61 | **Every run above** | 56.9; 126 |
| Warm, p99 | 150, 123, 178 | 207, 211, 554 | 1.41 | **Every run above** | 151; 388 |
| Control p50 | 8.6, 9.0, 10.4 | 12.3, 12.2, 12.2 | 1.36 | **Every run above** | 10.2; 15.4 |
| Control p99 | 42.5, 51.8, 45.9 | 64.8, 59.2, 52.8 | 1.29 | **Every run above** | 49.1; 88.6 |
| A call, p50 | 1.5, 1.5, 1.5 | 1.6, 1.6, 1.8 | 1.07 | **Every run above** | 1.5; 2.7 |
| A call, p99 | 14.0, 13.5, 14.4 | 19.1, 19.3, 33.0 | 1.38 | **Every run above** | 13.9; 117 |

## Faults and restarts

| Milliseconds | 0.3.0 | 0.4.0 | Ratio of medians | Beyond 0.3.0's range | Warm-ups: 0.3.0; 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| `faults`: overhead p50 | 73.5, 70.7, 71.7 | 118.0, 121.7, 121.6 | 1.70 | **Every run above** | 71.4; 116.5 |
| Overhead p99 | 475, 499, 421 | 660, 484, 508 | 1.07 | Median above | 465; 559 |
| The longest call from a node that was not cut off | 412, 457, 536 | 486, 525, 753 | 1.15 | No | 372; 655 |
| `restart`: until the last call of over 350 ms ended, s | 3.73, 3.68, 8.27 | 3.88, 5.38, 4.39 | 1.18 | No | 3.29; 4.09 |
| The longest call | 2986, 3304, 2844 | 3441, 4084, 3661 | 1.23 | **Every run above** | 3393; 3242 |
| Overhead p50 | 105.8, 110.9, 93.5 | 139.7, 213.3, 163.5 | 1.55 | **Every run above** | 92.8; 159.9 |
| Overhead p99 | 3570, 3352, 2869 | 3165, 4586, 3282 | 0.98 | No | 3060; 4164 |

## Heavy frames

An overhead is counted from the local frame's time, which was itself about 0.14 s longer in 0.4.0's runs. Each release's slowest run was the one that [waited longest for the host](#the-machines).

| Figure | 0.3.0 | 0.4.0 | Ratio of medians | Beyond 0.3.0's range | Warm-ups: 0.3.0; 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| A frame's overhead, p50, ms | 3115, 3176, 4572 | 3920, 3015, 3097 | 0.98 | Median below | 3678; 2708 |
| p99 | 5526, 7105, 10497 | 9429, 7371, 6639 | 1.04 | No | 8564; 5875 |
| A local frame, p50, ms | 1014, 1054, 1041 | 1213, 1174, 1183 | 1.14 | **Every run above** | 1043; 1052 |
| Useful MB/s | 1160, 1042, 760 | 813, 1015, 1046 | 0.97 | No | 913; 1143 |
| Bytes on the wire for each useful one | 0.92, 0.92, 0.92 | 0.91, 0.90, 0.90 | 0.98 | **Every run below** | 0.90; 0.90 |
| Core-seconds for each useful GB | 12.7, 13.0, 15.5 | 14.8, 13.3, 13.0 | 1.02 | No | 14.2; 12.4 |
| A compile on the pool, p99, ms | 457, 578, 853 | 509, 427, 691 | 0.88 | No | 763; 392 |
| A local compile, p99, ms | 201, 154, 117 | 99, 86, 196 | 0.64 | Median below | 175; 138 |

## A desk

The changes for each file were the same in both, to within 0.01.

| On the mount | 0.3.0 | 0.4.0 | Ratio of medians | Beyond 0.3.0's range | Warm-ups: 0.3.0; 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| `tar x`, ms a file | 5.21, 5.39, 5.74 | 5.51, 5.77, 5.55 | 1.03 | No | 5.39; 5.13 |
| `cp -r` | 4.20, 4.28, 4.68 | 4.69, 4.93, 4.53 | 1.10 | Median above | 4.73; 4.16 |
| `rm -r` | 3.64, 3.44, 3.79 | 3.77, 3.75, 3.61 | 1.03 | No | 3.85; 3.48 |
| `git clone` | 6.91, 6.97, 7.33 | 7.75, 8.40, 7.20 | 1.11 | Median above | 7.84; 7.30 |
| `git checkout` | 7.57, 8.12, 8.45 | 8.51, 8.79, 8.83 | 1.08 | **Every run above** | 8.54; 8.82 |
| `git status` | 1.11, 1.31, 1.13 | 1.37, 1.40, 1.25 | 1.21 | Median above | 1.22; 1.54 |
| Saving, MB/s | 576, 638, 607 | 643, 521, 561 | 0.92 | Median below | 605; 616 |
| Playing, MB/s | 1110, 1078, 1151 | 1101, 1055, 1204 | 0.99 | No | 1081; 1077 |

| On the local disk | 0.3.0 | 0.4.0 | Ratio of medians | Beyond 0.3.0's range | Warm-ups: 0.3.0; 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| `tar x`, ms a file | 0.05, 0.08, 0.06 | 0.06, 0.08, 0.06 | 1.00 | No | 0.07; 0.06 |
| `cp -r` | 0.06, 0.05, 0.06 | 0.05, 0.05, 0.04 | 0.83 | No | 0.08; 0.06 |
| `rm -r` | 0.04, 0.04, 0.04 | 0.07, 0.06, 0.03 | 1.50 | Median above | 0.04; 0.04 |
| `git clone` | 1.02, 1.07, 1.34 | 1.07, 1.15, 1.00 | 1.00 | No | 1.13; 0.99 |
| `git checkout` | 0.10, 0.10, 0.16 | 0.13, 0.11, 0.15 | 1.30 | No | 0.14; 0.10 |
| `git status` | 0.06, 0.06, 0.09 | 0.08, 0.08, 0.05 | 1.33 | No | 0.08; 0.06 |
| Saving, MB/s | 3345, 2917, 2774 | 2884, 2818, 2729 | 0.97 | No | 2810; 3446 |
| Playing, MB/s | 9226, 9797, 8481 | 10331, 9843, 10179 | 1.10 | **Every run above** | 9369; 10959 |

## The machines

| Seconds in a run | 0.3.0 | 0.4.0 | Ratio of medians | Beyond 0.3.0's range | Warm-ups: 0.3.0; 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| The studio: the machine's CPU time | 2578, 2457, 2485 | 2641, 2648, 2727 | 1.07 | **Every run above** | 2533; 2617 |
| Its cores' wait for the host | 11, 8, 14 | 9, 6, 15 | 0.82 | No | 6; 36 |
| Frames and desk: the machine's CPU time | 651, 669, 733 | 721, 690, 675 | 1.03 | No | 779; 653 |
| Its cores' wait for the host | 10, 29, 153 | 154, 50, 41 | 1.72 | No | 76; 11 |

## An earlier comparison

`1487993` and `1e00c737`, which has only some of the fixes, took turns for three runs each. No job or call failed.

| Figure | `1487993` | `1e00c737` |
| --- | --- | --- |
| `faults`: overhead p50, ms | 74, 68, 68 | 112, 114, 113 |
| Overhead p99, ms | 522, 409, 480 | 526, 740, 525 |
| The longest call from a node that was not cut off, ms | 393, 543, 500 | 446, 642, 405 |
| `restart`, s | 3.34, 3.13, 3.21 | 4.00, 3.61, 4.32 |
| A frame's overhead at the peak, p50, ms | 2792, 1260, 1024 | 923, 1030, 1112 |

So most of the rise in the median under `faults` was already there at `1e00c737`.
