# Targets for 0.3.0

[The benchmarks' page](../bench/README.md) has the commands. Each cell gives every run, in order. Where both releases have figures, they took turns, 0.2.0 (`632b966`) first.
0.3.0 is `cce6b9b9`, which lacks a later fix to sealed trees; these loads use none. No job or call failed in a studio run.

The VM had 32 cores and ran nothing else, but its host was shared. Its cores waited for the host 582, 2 and 53 s in all during 0.2.0's three turns, and 47, 12 and 4 s during
0.3.0's, which were longer. **So 0.2.0's second run is the fair one to compare with.** A row marked *busy* ran on another machine, at a load of 15 to 145, on a build up to
two hours older. A row marked *earlier* is from the page that it links, and was not repeated.

An earlier sitting ran the rivals, offload, overload, a server's cores and 0.2.0's frames, but its output was lost unread, and there was no time to repeat it.

## Short jobs and desks

0.2.0 was given the new kinds of job. Its generator reads outputs without `lookup_to_read`, which saves 0.3.0's a round trip. Pairs are p50/p99.

| Figure | Target | 0.2.0 | 0.3.0 | Verdict |
| --- | --- | --- | --- | --- |
| The mix at the peak, ms | 25/control + 50 | 66/218, 65/197, 65/212 | 65/175, 60/147, 57/145 | **Missed;** [where the time goes](peak-traces.md) |
| Its control | | 7/40, 9/46, 6/46 | 9/45, 11/48, 9/42 | |
| Untuned programs, with no frames | 30/control + 75 | Not measured | Not measured | |
| The same, beside two heavy frames a second | | 200/543, 152/409, 273/960 | 74/216, 71/193, 72/206 | p50 **missed.** p99 is within the margin, of a control that the load has made slow |
| Their control | | 65/646, 49/455, 97/1,288 | 26/215, 24/223, 25/204 | |
| Those frames, s | | 6.8/13.3, 3.6/9.9, 10.2/16.7 | 1.1/3.3, 1.0/3.0, 1.2/2.9 | |
| Busy cores meanwhile | | 27, 27, 28 | 21, 22, 22 | |
| Round trips in a busy folder: the mean of `round_trips.py all --rounds 3`, *busy* | 7 | 24.3, 22.9, 25.1 | 12.3, 11.5, 13.2 | **Missed;** [what is left](short-jobs-round-trips.md) |
| What a busy folder itself costs | None | Not measured | Not measured | [Earlier work](busy-folders.md) |
| Warm imports; `venv` | + 3%; + 10% | Not measured | Not measured | |
| CMake: cold; one edit; configuring | 1.03; 1.1; 1.5 times | Not measured | Not measured | |
| Ninja with short compiles | + 10% | Not measured | Not measured | |
| A small file in `tar x`; in `cp -r`, ms | 2 | Not measured | 6.0, 5.8, 5.3; 4.9, 4.9, 4.1 | **Missed;** [one round trip is not built](one-round-trip.md) |
| `git status` just after a checkout, times local | 2 | Not measured | 12, 14, 12 | **Missed** |
| Saving a scene, MB/s | 500 | Not measured | 503, 537, 680 | Met |
| Playing frames, MB/s | 1,150 | Not measured | 1,191, 1,043, 1,267 | **Missed** in one run |

| Untuned program, beside frames | Local, ms | Overhead in 0.3.0 |
| --- | --- | --- |
| `sox` | 62 | 61/141, 54/105, 56/107 |
| `rsvg` | 66 | 107/190, 96/151, 102/163 |
| `pngquant` | 59 | 50/105, 48/110, 48/85 |
| `cwebp` | 61 | 66/154, 60/94, 60/101 |
| `assimp` | 40 | 93/169, 89/183, 90/206 |
| `exiftool` | 224 | 157/248, 148/214, 144/290 |
| `glslang` | 103 | 77/152, 73/148, 80/200 |
| `dot` | 34 | 51/103, 51/99, 49/93 |

## Heavy frames

| Figure | Target | 0.2.0 | 0.3.0 | Verdict |
| --- | --- | --- | --- | --- |
| Overhead with 48 at once, s | 2/3 | Not measured | 3.7/7.3, 2.6/5.5, 2.6/8.6 | **Missed;** [the first wave](first-wave.md) |
| Useful GB/s | 2 | Not measured | 0.98, 1.23, 1.04 | **Missed** |
| That, against MooseFS | Twice | Not measured | Not measured | |
| Bytes on the wire for each useful one | 1.5 | Not measured | 0.93, 0.88, 0.93 | Met |
| Core-seconds for each useful GB | 12 | Not measured | 13.8, 11.9, 12.9 | **Missed** in two runs. The processors spend 71% of it |
| The same for a streamed GB, with offload | 2 | Not measured | Not measured | |
| Compiles beside the frames, p99 (control), ms | Control + 100 | Not measured | 504 (150), 312 (92), 775 (270) | **Missed** |
| Copies that servers send: the worst of five cases of `pool.py --processors 48`, *busy* | 3, to 100 readers | 83, 72, 75 | 2.5, 2.6, 1.9 | Met in these. 100 readers were not run, and [shuffled files and jobs at their launch](pool-cache.md) **miss** it |
| The slowest frame when a server dies | + 1 s | Not measured | Not measured | |
| Crossings of a 40 ms link | About one | Not measured | Not measured | |

## Scale and failures

| Figure | Target | 0.2.0 | 0.3.0 | Verdict |
| --- | --- | --- | --- | --- |
| Most servers restart, s | 3 | Not measured | 5.72, 3.63, 3.92 | **Missed,** and the first run is over the promised 5 s; [the limit](restart-tails.md) |
| A leader fails: the longest call, ms | 350 | Not measured | 597, 407, 361 | **Missed** |
| Five times the peak | All served; twice the p99 | Not measured | [*Earlier*](outages.md), with one kind of job: 266,000, 260,000 and 269,000 calls of 300,000 | **Missed** |
| 5,000 nodes with 4,000 long tasks | The peak's figures; no false election | Not measured | Not measured, but for [the simulator](outages.md#5000-nodes) | |
| Twice the servers' capacity | Twice the p99 | Not measured | Not measured | |
| 700 processors boot and start a shot, s | 10 | Not measured | [*Earlier*](outages.md): 5.3 to 5.9, with frames of `true` | Not shown for a real shot |
| Memory under churn | Level | Not measured | [*Earlier*](server-memory.md): a processor's is level, and a server's rose by 24 MiB an hour | **Missed** for servers |

## Disks

| Figure | Target | 0.2.0 | 0.3.0 | Verdict |
| --- | --- | --- | --- | --- |
| Unreadable files of 1,000, when two random servers of twelve are destroyed a minute after the saves, beside one writer, *busy* | None | 17, 16, 18 | 0, 0, 0 | Met |
| Elections in 20 s of a scrub on modelled hard disks, *busy* | None | 63, 101, 167 | 0, 0, 0 | Met |
| Elections in a repair, with the log elsewhere, *busy* | None | 0, 0, 4 | 0, 0, 0 | Met |
| That repair's share of the disks' speed: four servers with a disk each, and 800 files, *busy* | 60% | 10, 11, 23 | 36, 34, 40 | **Missed;** [seeks](repair-in-runs.md) |
| A small job's p99 beside large outputs or a repair | Twice its idle p99 | Not measured | Not measured | |
| Raw bytes for 90 TB, by arithmetic | 135 TB | 180 | 270 | **Missed;** [erasure coding is not built](erasure-coding.md) |
| The index at 1 PB | 2 GB of memory; minutes for a disk | Not measured | [*Earlier*](../docs/guide/hardware.md#the-index): 1 GB; about 20 minutes | Met, by arithmetic from three sizes |

## Slower than 0.2.0

Readers in a crowd now spare the servers, but often take longer. These are a reader's median seconds for 64 MiB in those runs of `pool.py`, *busy*. The cause was not sought.

| Case | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| `apart` | 0.14, 0.14, 0.19 | 0.19, 0.27, 0.29 |
| `small-files` | 1.28, 0.84, 1.44 | 2.86, 4.09, 0.59 |
| `own-tiles`, a quarter of the bytes | 1.32, 0.97, 1.31 | 2.25, 2.47, 0.93 |
