# Small writes, and knowing when a file is finished

## A render's writes

The studio benchmark's render took 9 ms on a local disk and 39 ms on the pool. `strace` showed 127 writes of 8 KiB,
each a FUSE round trip, and a `close` of 11 ms in which the whole megabyte was sent.

One variant after another gave nothing but noise: the same build measured 49, 95 and 101 ms. So eight clusters of 30
processors ran at the same time, 100 renders each at 2% loss, on 12 cores of a busy 32-core virtual machine. These are
milliseconds from submission to result.

| Variant | p50 | p90 |
| --- | --- | --- |
| Before | 32.0 | 42.9 |
| The loop stays awake between close requests, chunks are sent as they fill, and arguments are fetched ahead | 30.4 | 42.9 |
| The same, but the loop sleeps | 32.9 | 44.7 |
| The same, but chunks wait for the close | 31.1 | 47.2 |
| All three, and a 64 KiB stdio buffer from the preloaded library | **24.7** | 37.5 |
| The same, but the loop sleeps | 24.2 | 34.3 |
| All four, and Linux's writeback cache ([patch](mount-writeback.patch)) | 26.0 | 36.5 |

Only the buffer is clearly outside the noise. Staying awake gained about 2 ms where requests stayed many (the third
row, and compiles: 42.6 to 40.1 and 41.3 to 39.5), so it is kept for programs that do not use stdio.

The writeback cache gained nothing on top of the buffer; it was not timed without it. It also hides which process wrote,
which the rule for killed writers needs. `st_blksize` was the first guess, but glibc never goes above 8 KiB for it.

## Which close is the last

This section and the next two describe a design that [the five rules](five-rules.md) have replaced.

FUSE sends a flush for every close of every copy of a descriptor, and the release that follows the last is not waited
for. So the mount looks in `/proc` at a writer's flush.

- `PF_SIGNALED` looked like the test for a killed writer, but a plain `exit` sets it on a process's other threads. The
  exit code in `/proc/PID/stat` is used instead.
- That file takes a lock which `execve` holds while it closes descriptors, so reading it for such a flush would stop the
  loop for good. It is read only once `status` shows that the process has no memory left. The search for other
  descriptors runs on a thread that can be left behind.
- Counting every descriptor of every descendant would let a daemon started with `system` hold a file back for days. Only
  descendants' standard output and error count, unless the file is still empty.

## Whose death spoils a file

At first only a process that had opened or written the file counted. So `{ echo header; render; } > frame` published the
header if the render died with its output still in stdio's buffer. Counting every holder is wrong too: scripts kill
helpers that share their output, and Python ends its pools with `SIGTERM`. A dying process's descriptors have gone by
the time of its flush, so the mount goes by its signal, its flags and its parent's descriptors. The manual has the table.

`SIGTERM` to a silent child first counted as ending a helper whenever its parent had written, which published the header
of `{ echo header; render; }` again. Linux does not say who sent a signal, but the order tells: a parent that writes
while its child is alive is not waiting for that child's output. So each write notes the writer's children.

## A writer that has only a mapping

It sends no flush as it dies, and is usually reaped before the release is read. That release looks just like the one
after `munmap`.

| Tried or considered | Result |
| --- | --- |
| Look for dying processes whenever mapped pages arrive | Failed on 6.1. Its `fuse_vma_close` copies the pages and does not wait for the writes; and one that dies before it changes a page sends none |
| A pidfd taken at the last close | Keeps the exit status only from Linux 6.15, and says nothing of forks |
| Let a job's exit status decide | Missed a death that the job's script ignored, and did nothing for a workstation |
| Drop every draft whose mapper has gone unseen | Not built: open, map, close, fill and exit is an ordinary program |
| The process connector, taskstats, process accounting | Not built: on 6.1 all need the machine's root |
| `PTRACE_SEIZE` at the last close (kept) | A tracer hears of an end before the parent may reap, on every kernel, and follows forks |

The tracer is a thread that ends when the file is released, which detaches without stopping anybody. The pidfd remains
for a process that cannot be traced, and where that fails too the draft is dropped.

The new tests also failed on the newest kernel: a mapping that `mprotect` made writable was never watched, nor a fork
that died before changing a page. All pass on Debian's 6.1.0-61 in QEMU.

## A cold compile on a slow network

With 2 ms of delay each way, a trace showed 26 waits, most of them the first file of a small directory such as `sys`
or `gnu`. Each took two round trips, because the server that holds the bytes first checks the capability. Fetching the
cheapest neighbouring directories along with the first file took the median from 41 round trips to 28 (seven runs each,
from 26 to 62).

## Large reads

A cold read of 1 GiB took 0.9 s by `wick cat` and 1.6 s through the mount. The loop that received the file also copied
it into Linux's pages, and joined the two chunks that a read can span. Replies now go in parts, and from another core:
1.25 s against 1.40 s (medians of four, in turns, on a busy machine). Raising Linux's read-ahead from 128 KiB to 1 MiB
added nothing to that, and only root may do it.

The first read after a write then stayed at half the speed of later ones, and the guess was that the servers were still
busy. Their loops were a third used. `perf` showed the kernel's `memcpy` into the file's new pages at 3,458 samples,
against 199 in the second read: a new virtual machine pays about 13 µs for its first use of a page, and the second read
got the pages that the first had freed. With 128 KiB of read-ahead only two requests are in flight, so those costs add
up. MiB/s for 1 GiB at 2% loss, two runs each:

| | Untouched memory | Used before |
| --- | --- | --- |
| Before | 279, 230 | 544, 552 |
| Replies written by the loop | 175, 172 | 565, 557 |
| Requests of 64 KiB, so that four are in flight | 300, 261 | 526, 538 |
| Read-ahead of 1 MiB | 323, 313 | 767, 804 |
| Read-ahead of 4 MiB (kept, for root's mounts) | 455, 425 | 753, 784 |

Pushing pages ahead with `FUSE_NOTIFY_STORE` would need no root, and was not built: it waits for a page's lock, which an
unanswered read holds, so a node that was killed then could never end.

## Large writes

The same cost showed in the servers' copies into their page caches. Eight volume writers instead of three gave 250 to
328 MiB/s against 244 and 271 on untouched memory, and nothing otherwise. Twice as many chunks in flight gave 481
against 490. The mount's own two copies are about a seventh of its loop, and the rest is sending.

The benchmarks now touch the memory first, for every system, and that overturned an earlier result. SeaweedFS had been
slowed far more than Wick: it writes about 400 MiB/s, where it had been timed at 134 and 194.

`wick cat` of 300 MB into a Python program's pipe took 1.1 s, against 0.46 s to `/dev/null`. Most of that is the reader,
since `cat` of a local file took 0.7 s. Widening the pipe to 1 MiB gave 0.71 and 0.86 s, and is kept.

## Gathering small writes in the library

A link makes hundreds of small writes, so the preloaded library was to put a private file's bytes in shared memory. It was not built.

In a job, 20,000 writes of 200 bytes took 17 to 18 µs each, and as many refused `ioctl`s 16. So a write costs its crossing, and the mount's own work is a tenth.
Only fewer crossings can help. But `ld` and `ar` write through stdio, with a seek before most writes, and glibc makes those calls inside itself where no preloaded `write` sees them.
The library would have to replace the stream by `fopencookie`, and still give it a descriptor for `fstat` and `mmap`. Linux's pages and size of that file would then be wrong for every other
descriptor until the mount had dropped them, which breaks the first rule of [the mount](../docs/guide/mount.md#what-other-machines-see).
