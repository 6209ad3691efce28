# What short jobs still waited for

**The problem.** [Kept names](kept-names.md) had been counted and never timed. On 1,012 nodes on a quiet 32-core virtual machine, one run of `bench/studio/run.py untuned --seconds 10` gave an overhead of
59 ms at p50 and 205 at p99, beside a control of 17 and 123. With no background calls it gave 45 and 151, beside 6 and 88. Those programs may not be profiled, so `bench/programs/wide.py` was written with eleven others,
and every call and FUSE request of theirs was logged.

| Overhead on the quiet machine, ms | `cp` | Six small tools | `xsltproc`, 35 MB | Perl's library | Ruby's | FFmpeg, 210 libraries |
| --- | --- | --- | --- | --- | --- | --- |
| Warm | 31 | 24 to 41 | 34 | 27 | 44 | 80 |
| Cold | 31 | 29 to 44 | 45 | 53 | 72 | 165 |
| The first run | 52 | 25 to 59 | 77 | 103 | 141 | 473 |

So a warm job's cost is now nearly all fixed. A job with an output of over 32 KiB waits for nine round trips and four syncs in a row: the submission, the output's bytes, its name, and the result. The rest is the tail, which is
software in the name space: its bytes when cold, and a copy of its pages for every job.

## What was changed

Counts are from a very busy machine.

| The trace showed | Change | Its own gain |
| --- | --- | --- |
| After a third of a second's pause, a desk renewed the lease of each group on a path in turn | Leases that were last used together are renewed together | Three round trips to one, before a launch and again before its output is read |
| Every lookup in a folder read the caller's working directory in `/proc`, in case it had come by `..`. That was 14% of the mount's time | Linux tells the mount of each `chdir`, so it looks only above such a folder | No such look in `ls -lR`. `test_mount_depth` from 130 s to 20 |
| Encoders open their output with `w+`, to mend its header, and so wrote 8 KiB at a time | Such a stream has the large buffer until its first seek | `flac`: 101 requests to 70 |
| A first run was given no pages, although the mount had read its libraries' headers | It is given their names, and what the loader will read | FFmpeg: 1,370 requests to 640 |
| The loop itself stored 116 small libraries, each ahead of one of the job's requests, while three helpers stored the large ones | Helpers store all from 48 KiB up, and there are up to eight | Not counted: see the times below |

**A wrong guess:** that 64 KiB would do for every `w+` stream. The C library fills the buffer at each seek, and a link went from 1,512 requests to 1,913.

## Times

The code before and after all five changes ran in turns on a 32-core virtual machine. Its cores waited 181 s for the host in the second run before, and 28 s in the second after.

| Milliseconds | Before | After |
| --- | --- | --- |
| FFmpeg's overhead: the first run | 447, 668, 506 | 341, 571, 304 |
| Cold | 182, 214, 218 | 179, 348, 177 |
| Warm | 118, 140, 90 | 74, 100, 93 |
| The untuned programs: p50 | 64, 706, 63 | 58, 75, 67 |
| p99 | 217, 1,855, 203 | 161, 241, 222 |
| The control's p99 | 133, 1,466, 155 | 119, 207, 144 |
| `ls -lR` on a desk | 434, 684, 507 | 423, 409, 438 |
| `git status` | 222, 297, 267 | 247, 213, 240 |

FFmpeg's first and warm runs probably gained, although the ranges overlap. The untuned programs show no gain beyond the noise.

## What was not built

| Idea | Why not |
| --- | --- |
| The preloaded library gathers small writes | A linker's writes are stdio's own, one at each seek, and no preloaded `write` sees them. `tar` already writes a small file in one or two |
| A slot keeps its sandbox and mount | By these figures it would save a warm FFmpeg up to 50 ms, since Linux takes 1 ms to store a megabyte, and the other ten at most 13. But it serves only the same user on the same slot, and the slowest jobs are cold or first |
| The loop follows its caller to one core | With both held to one core, `ls -lR` takes 12 times a local disk's time, against 23 to 25. But with only the loop held, Linux wakes the caller on another. [Keeping that core awake](first-runs.md#what-is-left) has lost before |
| FUSE over `io_uring` | Linux has it off unless an administrator sets `enable_uring`, so it was not measured |
| Linux keeps a job's absences | A relative `LD_LIBRARY_PATH` costs ten lookups for each library, and a full one does not. Taking an absence back means waiting for its timeout |
| Carrying up to 256 KiB in the commit | It saves a sync and two round trips, but sends the bytes twice in a row. By arithmetic that gains 3 ms, and puts eight times the bytes in the log |
| Starting at `Prepare` | The inputs arrive at about the time of `Start`, so it gains 1 to 3 ms |

## What is left

- Clang and `lld` rename their output while it is open, which takes a lookup and two commits inside the job.
- `cmake` and `zip` still end the keeping of names early, and look up 4,025 and 1,037 names.
- `ld` asks for each object's real path. On a desk, linking 200 objects that lie six folders down takes 14,800 lookups.
- A removal on a desk takes 3.5 ms at 2% loss, and is one bare commit. `tar x` makes 1.2 commits and twelve requests for each file, so it cannot reach 3.5 ms.
