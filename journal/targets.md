# Targets for 0.5.0

Each target stands beside its figure. A cell gives every run, in order, unless it gives a range. Figures with no link are from [the release's runs](figures-of-0.5.0.md), which names their commits.
A linked figure is from the commit and machine that its page names, and was not taken again. *Busy* means a shared machine, where counts hold and times do not. [The earlier targets](targets-of-0.3.0.md) were for 0.3.0.

**Most targets for speed are missed.** Those that are met are a build against distcc, moves of folders, a spread show, catching up, snapshots and large backups.

## Frames

Ratios are of Wick to MooseFS, in the same run. CephFS ran [once, *busy*](cost-of-a-tile.md#what-it-all-gains), and was the worse of the two.

| Figure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| A pool, with offload and no loss: core-seconds a GB | 0.5 | 0.78, 0.89, 0.73, while MooseFS lost more to the host | **Missed** |
| Its overhead at p99 | 0.5 | 0.93, 0.99, 0.35. In the last, the host took 43% of MooseFS's time | **Missed** |
| At p50 | 1 | 1.28, 1.41, 1.33 | **Missed** |
| With no offload and 2% loss: core-seconds; p99 | 0.33; 0.25 | Not measured | |
| One cold frame of 1 GB: overhead | 0.5 | 0.81, 1.63. Its core-seconds: 0.72, 0.92 | **Missed** |
| Its MB/s | 800 | 191, 183. [The frame's own Python](times-of-frames.md#what-lost) cannot go that fast | Not shown |
| OpenImageIO on OpenEXR, cold | 0.7 | The overheads were within the noise. Core-seconds: 0.66, 0.77 | Not shown |
| On `.tx` | 0.7 | Not measured | |
| 48 frames at once: overhead at p50; p99, s | 1; 3 | 3.3, 2.9, 3.0; 6.9, 5.9, 6.2. On a busy host, up to 4.4; 8.4 | **Missed,** both |
| Their useful GB/s | 2 | 1.04, 1.17, 1.13. On a busy host, down to 0.84 | **Missed** |
| Compiles beside them, p99 (the control), ms | The control's + 100 | 554 (105), 296 (177), 464 (141) | **Missed** |
| Core-seconds, in times the floor of 1.5 a GB | 3 | 13 to 14 in the pool, and 7 for one frame of 1 GB | **Missed** |
| A warm frame's reading, in times a local disk | 2 | [*Busy*](cost-of-a-tile.md#what-it-all-gains), in three readings by a C program: about 8, 3 and 3 | **Missed** |
| The same through stdio | No worse than 0.4.0 | Not timed. [A cold frame](cost-of-a-tile.md#stdio) makes half the requests | Not shown |
| The slowest frame, when a server dies | + 1 s | [A small pool](a-full-link.md): 0.61, 0.48, 0.44 s, against 0.45, 0.51, 0.69. [On 88 machines](where-the-time-goes-with-mates.md), once: 20.3 s, against 18.3 just before | Met in the small pool, and **missed** at full size |
| The path for ranges shares a link with small calls and other readers | At any loss up to 30% | [Simulated](path-for-ranges.md): the least reader gets 0.51 to 0.84 of an even share at 30% | Met in the simulator |
| Frames' outputs | Faster | Not built. They were [a twentieth of the overhead](cost-of-a-tile.md) | |
| The old path for reads | Deleted | Kept, for 0.4.0, whole chunks and small files | **Missed** |

## Short jobs and desks

| Figure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| Untuned programs at the peak, p99 (the control), ms | The control's + 75 | 242 (149), 198 (174), and on a starved host 1,089 (1,210). Earlier commits: 201 (166), 252 (143), 189 (143), 228 (177), 184 (137) | **Missed** in two runs of eight |
| p50 | The control's + 30 | 74 (19), 59 (17), and on a starved host 419 (111) | **Missed,** and no better than 0.4.0 |
| `wick run -- true`, in empty calls | 7 | 13.6, 15.9, 14.0 ms, or 10 to 11 of the peak's calls of 1.4 ms | **Missed** |
| Its core-ms, on all nodes | 8 | [About 14](command-start.md#a-resident-agent-was-not-built), *busy*: 6 in the command, 6 on the servers and 2 on the processor, besides its sandbox | **Missed** |
| A warm job's waits, for each file that it opens | 1.2 | [At most 1.3](kept-names.md#the-result) for a compile. `cmake`, `tar x` and `zip` gained nothing | Not shown, and **missed** for those |
| A build of short compiles with its link (distcc's), s | Under distcc's | 3.5 (5.0), 4.2 (4.4), 3.8 (4.9), at 2% loss with no delay | Met. Not measured with the delay |
| A desk's `ls -lR`, in times a local disk | 10 | 20, 15, 14. With the index, 3.4, 2.9, 3.2 | **Missed** by default |
| `git status`; with the index | 10; 3 | 21, 19, 19; 5.6, 6.5, 5.1 | **Missed,** both |
| Warm imports, from a sealed tree | 1.15 | 2.4, 2.9, 2.8. With the index, 1.4, 1.6, 1.7 | **Missed** |
| From any other | 2 | 2.5, 3.0, 3.3. With the index, 1.6, 1.6, 2.1 | **Missed** |
| A small file in `tar x`, ms | 3.5 | 5.5, 5.5, 5.4 | **Missed** |
| In `rsync -a` | 5 ms; one commit | 16.4, 17.6, 16.8 ms; [four commits](looks-on-a-desk.md#rsync--a) | **Missed** |
| A slot keeps its sandbox; a resident agent; small writes are gathered | Built, if they pay | [Not built](short-jobs-gone-wide.md#what-was-not-built) | |

## Scale and failures

| Figure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| Moves of folders each second, by 1,000 callers | 1,000; none fails | [37,982 to 47,112](moving-folders.md#figures) within shots, and 14,331 to 17,673 between groups; none failed | Met |
| One busy show: the busiest leader's share, on 12 servers | A sixth | [12 to 15%](spreading-a-show.md#what-it-costs), and 15% once with the final rule | Met, but for shows that are made level by level, and folders that exist |
| A server that was away for five minutes of the peak | Copies what it missed | [10 MB for 10,000 jobs](catching-up.md#back-from-a-reboot), where it was 296; once | Met |
| Forgotten space comes back | In 2 minutes, at any size | [74 s beside 400,000 files, and 72 beside 1,500,000](space-at-any-size.md); once each, *busy*. 40 million were not tried | Met at those sizes |
| The same, while another group is down | Likewise | [Not built](space-at-any-size.md#not-done-space-while-another-group-is-down) | **Missed** |
| Most servers restart at the peak, s | 3, and never over 5 | One machine: 4.93, 4.55, 4.77. [44 machines](five-times.md), once: 1.3 | **Missed** on one, where the load starves the servers. Met on 44 |
| A leader fails at the peak: the longest call, ms | 450 | One machine: 397, 999, 758. [44 machines](five-times.md), once: 635, and 373 on the median machine | **Missed** |
| The same, at five times the calls | 450 | [Once](five-times.md), on starved machines: lost among other calls of several seconds | **Missed** |
| 10,000 jobs a minute and 300,000 calls a second | All served; twice the peak's p99 | [44 machines](five-times.md#tracing-it), with only 6,667 jobs: all served, and calls' p99 was 140 and 93 ms against 16. On starved machines, 8.3 s | **Missed** |
| 5,000 nodes with 4,000 long tasks | The peak's figures | Not measured | |
| A server's memory under steady churn | Level | Not measured again. It [rose by 24 MiB an hour](server-memory.md#a-steady-hour), and nothing was changed for that | **Missed** |
| Frames' bytes grow with the machines | Towards 11 GB/s | [On 88 machines](crowded-saves.md#on-separate-machines), one run kept up. One on slower machines ended no frame, nor did two waves | Met once, and **missed** once |
| A moved service answers, whatever its old instance does | In 5 s | [It waits 3 s, and fences the old one](replacing-an-instance.md). Tests check that | Met, with the README's gaps in the fence |

## Yesterday, and shows

| Figure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| A snapshot, during saves | Under 1 s, at any size | 7 to 40 ms at 40,000 files. [23 to 41 ms](snapshots.md#figures) at 400,000, *busy* | Met at those sizes |
| A backup of large files; its restore, MB/s | 500 | 1,350, 1,160, 1,140; 790, 740, 700 | Met |
| Unchanged files each second | 20,000 | 250,000, 220,000, 240,000 | Met |
| What it writes after a change of 1% | About 1% | 1.1% of large files, and 2.1% of tiny ones | **Missed** for tiny ones |
| A backup's memory | Bounded | 122 MiB at 40,000 files, and 281 at 400,000; once each, *busy* | Not shown to level off |
| A quota's overshoot | A stated bound | [What is saved in 3 s](../docs/guide/quotas.md#how-exact-it-is), and the files being saved then | Met, but for jobs' logs |
| Round trips that these add to the main job | None | [13.8 and 13.4 in all, against 13.8 and 13.0 before](quotas.md), for the founder's jobs. Members' jobs were not counted | Met, within about one |
| Who did it; `restore -r --at`; `wick changes`; grants; shows; quotas | Built | Built. The README lists their open bugs | Met |
| `--frozen PATH` | Built | [Not built](snapshots.md#not-built---frozen-path) | **Missed** |

## The mount, jobs and CI

| Figure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| The mount's rules for files, with real programs | Built, and their cost recorded | [Built](a-local-disk.md#real-programs), with counts of requests and commits | Met |
| A core that knows no FUSE, in the simulator | Built | [Built](a-core-without-fuse.md) by moving the code. Renames, locks and jobs' outputs are outside it | Partly met |
| Lines of the mount and jobs that go | About 6,000 | Not counted apart. With its new caches, `src/mount` went from 24,269 lines to 23,633 | Not shown |
| Faulty wrapper scripts that lose output in silence | None | [0 of 8](leftovers-and-input.md), where it was 4 | Met |
| Sound ones that fail | None that passed before | [1 of 38](leftovers-and-input.md), where it was 7 | Met |
| The manual's words on outputs and leftovers | Under 400 | About 390 | Met |
| Lost data or wrong answers in the README, outside the mount and jobs | None | Two entries about services | **Missed** |
| A first run of CI on 32 cores | 35 minutes | Not measured here. Runs with warm caches took 32 to 39 | Not shown |

## Not built

| Target | State |
| --- | --- |
| Rocky 9, an RPM, and a wheel for any Python from 3.9 | Not built |
| Owners, groups, pipes, sockets and extended attributes, so that `rsync -aHAX` succeeds | Not built |
| Writing files that have several names, and holes; 97% of pjdfstest | Not built. pjdfstest was not run again |
| `wick put -r --delete`, and a page on moving in | Not built |
| `wick why`, `stale` and `redo`; recording for under 2% of the overhead; 100,000 frames in 10 s | Not built |
| A wrangler's time left, memory and EXR previews; `--after-any` | Not built |
| A console that acts, and an HTTP API | Not built |
