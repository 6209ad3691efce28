# Answering every path call from the shared index

The [first shared index](shared-index.md) told every program of absences, and gave GCC copies of files. Every other
`stat` was a lookup through FUSE once Linux's 200 ms were up, and all of a processor's jobs queued at one loop. Old-glibc
builds, such as conda's Python, call `__xstat64`, which the library did not see at all.

All figures are from a 32-core virtual machine that was running other builds, at a load of 30 to 90. Trust the counts more
than the times.

## What changed, and what it gained

| `os.stat` calls a second, in all | Before | After |
| --- | --- | --- |
| 1 task, 2,000 names | 93,000 | 279,000 |
| 62 tasks, 2,000 names | 24,000 | 7,200,000 |
| 62 tasks, 300,000 names | 11,000 | 5,400,000 |

At 2% loss and a 1 ms round trip, `bench/programs/run.py stat-2000 stat-300000` gave 7.6 and 6.1 million warm, and 9.1
and 5.7 million cold. The same tasks on the local disk made 3.3 and 4.4 million. What is left is Python itself.

| Requests to the mount, importing numpy, scipy and pandas | Before | The new index | And the end of a listing |
| --- | --- | --- | --- |
| `LOOKUP`, on a restarted processor | 905 | 364 | 410 |
| `LOOKUP`, warm | 282 | 260 | 306 |
| `GETATTR`, warm | 187 | 79 | 83 |
| `READDIR` that only finds the end | 88 | 88 | 0 |
| `OPEN` | 872 | 872 | 872 |

Each column is one run, and the lookups vary with how well the lister keeps ahead. About half of the warm ones are the lister's own.
The rest are mostly for the paths of opens, which the index cannot spare Linux. Most remaining `GETATTR`s follow the dynamic linker's
read of a passed-through file, and no library can intercept its calls.

Making an index takes 50 µs of CPU time. Filling it takes 0.11 µs for each name, in directories of 50 or of 1,000.

## Decisions

- **A job's own changes are hidden by name, and from that job alone.** Hiding a whole directory would be simpler, but a
  job that writes its log into its working directory would then lose the index for everything below. The old counters
  were by name without the directory, and shared, so one job's `out.o` hid everyone's.
- **Room is used again, so a reader can see garbage.** The old file was only appended to, and was replaced when half of it had
  been wiped, which left a long job with a full one. Now every change is inside one sequence lock, and every read is
  bounds-checked. Finer ordering would let readers work during a fill, but a fill is no longer than a trip or two.
- **The node keeps no second tree.** It searches the shared file with the readers' code, and holds only each directory's
  capability on its own side.
- **A process maps 8 MiB and doubles that as needed,** since mapping the limit would count against `ulimit -v`.
- **Linux resolves leading `..`, and fills in the mount's part of `statx`.** Each is a system call with no trip. A
  working directory can have another parent in the job's mount than in the index.
- **A listing's last entry has a special offset.** Listing from the index would save all three trips, but it needs a
  `DIR` that the C library's other functions would not understand, and `READDIRPLUS` would no longer give Linux the names. It was not built.

## GCC's copies: removed, at a price

GCC's compilers used to get small files as copies in memory, with no `OPEN`. That knew a program by its name, and
profiles could not see those opens. [This patch](shared-index-gcc-copies.patch) turns the commit "Answer every path call
of every program from the shared index" back into that design.

| Milliseconds | With copies | Without | Local |
| --- | --- | --- | --- |
| The studio's `gcc` jobs on 16 processors: overhead at p50, three alternate runs | 23, 21, 36 | 24, 16, 43 | |
| Preprocessing 800 tiny headers: the first job | 130 | 147 | 31 |
| The same, median of 21 on one warm processor | 42 | 88 | 32 |
| The same with `#pragma once`, for which GCC opened each twice | 57 | 145 | 37 |

The studio's jobs open about 70 files, on processors that are often cold, and show no difference beyond the noise. The
first guess from those runs was that the copies gained nothing. That was wrong: on a warm processor they save about 55 µs for each
header, which is the `OPEN` that every other program pays. Clang always paid it. Copies cannot be given to all
programs, since a copy has another inode, takes no locks, and shows another path in `/proc`. The way to win this back
for everyone is a cheaper `OPEN`.

## What went wrong

- The rewrite dropped the library's `isatty`, and no test noticed. A count of requests by kind showed 722 new `IOCTL`s.
  Tests now count a program's waits, for every spelling of every call.
- Tests assumed that a lookup brings a whole directory into the index. It does only if the name cache has it whole, which
  it does not for a directory that several nodes have just changed, or of which a prefetch asked for only some names. Those are copied name by name.
