# Profiles and shared pages

## The problem

Release 0.1.0 prefetched for GCC, which it knew by name. Any other program fetched each name and chunk as it needed it, in up to
425 round trips. Each job also had a FUSE connection of its own, so Linux kept no page from one job to the next. Blender, installed
in the name space, paid 4.7 s even on a warm processor, and sixteen tasks that mapped one file held sixteen copies.

## What each part gains by itself

Each row turns off one part of [the design](../docs/internals/prefetching.md), on a quiet VM with 8 cores, at 2% loss and 1 ms.
Times are in milliseconds. The mix is `clang`, `link`, `render` and `python`. Locally, the import takes about 110 and Blender's start about 1,100.

| Turned off | Import numpy: cold | Warm | Start Blender: cold | Warm | The mix's overhead, p50 |
| --- | --- | --- | --- | --- | --- |
| Nothing | 203 to 216 | 157 to 168 | 1,668 to 1,905 | 1,532 to 1,936 | 51 (p99 142) |
| Profiles | 520 | 159 to 195 | 4,356 to 4,694 | | 64 (p99 284) |
| Following the paths that files mention | | | | | 55 (`link` 104, against 83) |
| Giving Linux the names ahead | | | | | 62 (`python` 65, against 42) |
| Shared pages | 322 | 177 to 196 | 3,816 | 3,900 | |
| Polling for requests | | 194 to 216 | | | 53.5 |

## One connection, or one for each job

A connection shared by a processor's jobs would share names as well as pages. But drafts and process ids belong to a job, and
users must share nothing that depends on their rights. That was reasoned, not built. So each job keeps its connection, and large
files are passed through to one that holds only contents. The price is Linux 6.9 and `CAP_SYS_ADMIN`.

## A crossing of FUSE

What is left of a warm job's overhead is mostly its opens. An open and a close took, in microseconds:

| The server's thread | Quiet VM | Busy machine |
| --- | --- | --- |
| Sleeps | 47 to 115 | 21 to 29 |
| Polls | 32 | Worse than sleeping |
| Is pinned | 22 to 85 | |
| Runs as `SCHED_IDLE` on the caller's core | 15 to 21 | |

The cost is the waking of an idle virtual core, and not the request. So the node polls only while requests keep coming and cores
are idle. At 1,012 nodes it hardly matters: always polling gave a p50 of 65 ms, never polling 70, and the rule 66.

Handing over on the caller's core was fastest, and was rejected because the node's loop has other work that cannot run at idle
priority. Opens with no message, and descriptors opened ahead, were rejected unbuilt: an open is where the mode and the capability are checked.

## What went wrong

- **A new profile did not inherit what a wider one had brought.** Chunks that arrived in time were never missed, so they were not
  recorded, and the second job of a kind was slower than the first. Mending it took the p99 at the peak from 334 to 423 ms down to about 210.
- **Profiles lived only in memory,** so a change of leader made every job the first of its kind. The large and the recurring are now stored.
- **A file opened for reading and writing was fetched twice.**
- **Python asks each file whether it is a terminal,** which was one more crossing for each import.
- **Deleting the special case for GCC has a cost.** Preprocessing 800 headers went from 42 to 88 ms, and the mix's `gcc` from 41 to
  47. [The patch](shared-index-gcc-copies.patch) is kept. The general mechanism lost by too little to justify knowing a program by name.

## Why shared pages were deleted

A job's private mapping of a sealed file turned into another user's new bytes. With passthrough a mapping keeps only the backing
file, so Linux sends RELEASE at `close`, and the mount took the pages for unused and rewrote them for a lock's taker. The same
early RELEASE ended the file's hold and an `flock` that only the mapping kept. A reader also missed its own job's append, and `tail -F`
started again, because an open that is passed through cannot follow its file.

| Option | Why not |
| --- | --- |
| Count every job that has opened the file as a reader until it ends | A lock's taker must see new bytes through its descriptor, and the others must keep the old, in the same pages. So locks would wait for whole jobs, or fail |
| Pass only mappings through, with `FOPEN_DIRECT_IO` for reads | A shared mapping has the same conflict, and every read would cross FUSE |
| Share only sealed files | Those never change. But nothing tells the job's mount when a mapping ends, so its `flock` would still end early or late |
| **Delete it** (chosen) | 900 lines, and a reason to give nodes `CAP_SYS_ADMIN`, go with it. The packaged unit never had it |

Only nodes that ran as root on Linux 6.9 or later lose anything. Warm jobs on one such processor, five of each in turns, on a busy
machine with no loss, in milliseconds:

| | Local | Shared | Private |
| --- | --- | --- | --- |
| Starting `clang-tidy`, 193 MB with its libraries, from the name space | 25 to 38 | 43 to 74 | 122 to 155 |
| `cksum` of 200 MiB | 54 to 79 | 76 to 92 | 153 to 170 |

Blender was not measured again: the first table has 3.9 s against 1.7. Tasks that map one file each have a copy again, which Linux
can drop. [The patch](shared-pages.patch) brings the mechanism back. A better successor is one read-only connection from which sealed trees are
bound into every job: it needs no privilege, and Linux itself then tracks the mappings.
