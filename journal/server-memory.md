# Why memory kept rising

**The problem.** In 38 minutes of `tests/promises`, a server that was never restarted went from 52 to 147 MiB and was
still rising, although what it stored did not. jemalloc's heap profile of the same load:

| Holder, MiB | Start | Halfway | 8 min |
| --- | --- | --- | --- |
| RocksDB's block cache | 0.1 | 14 | 33 |
| The cache of keys | 0.3 | 6 | 8 |
| Write buffers | 5 | 14 | 12 |
| Channels, which last 10 minutes | 1 | 3 | 7 |

There was no leak. RocksDB keeps the blocks of deleted tables until they are pushed out, and Wick puts every flushed
block in the cache, so a server with 7 MB of tables would have spent hours filling 384 MiB. The cache of keys likewise
kept every erased key.

**Chosen.** The block cache is three times the tables' size, within 16 and 384 MiB, and an erased key leaves its cache.
A smaller fixed cache was not tried: 40 million names need the large one.

**Then the heap was 55 MiB and the process 140.** jemalloc returns a thread's free pages only while that thread
allocates, and most of a server's 26 threads are idle. Its own background thread looked like the cure, but in the next
run one server reached 362 MiB with 190 MiB of free pages: that thread sleeps by the wall clock, and after one of the
check's clock jumps it was due to wake in two days. With it on, no other thread returns pages. The server now asks for
the same work itself every 10 s.

**Afterwards,** under a heavier load than the first, the medians of each three minutes were 90, 152, 168, 161, 158,
211, 235, 245 and 198 MiB. The block cache, following the tables, made nearly all of that swing. In a later run the
only table that piled up was that of files waiting to be reclaimed: a new leader waits 35 s before it reclaims, and the
faults changed a group's leader every 22 s. It shrank in calmer spells, and was left so. That was a mistake.

## The second search

An hour at 1,012 nodes still ended with a server at 274 MiB and a busy processor rising. So the check ran on 5 servers,
3 processors and 3 workstations at twice its rate, beside `wick bench studio` at 150 jobs a minute with fresh inputs every
40 s. Each minute every process wrote a heap profile and its `smaps`. Nothing was leaked in the strict sense. These grew:

| What | After 9 minutes | Why | Now |
| --- | --- | --- | --- |
| Files waiting to be reclaimed | 107,000 of 118,000, with their disk, tables and both caches | Hardly any leader lasted 35 s | The grace is counted in the log |
| A server's idle stacks | 36 MiB, and never falling | Up to 2,048 were kept. No heap profile shows them | Half of the unused ones go every 10 s |
| A processor's shared index | 33 MiB, rising by 4 a minute | Each change of leader wipes part of it, and wiped room is never reused | It is replaced once half is wiped |
| A 16 MiB file cache | 20 to 24 MiB, and 33 in a test made for it | A chunk is just too large for its size class, and a draft's buffer may be half empty | Rounding is counted, and loose buffers are copied |
| Listings kept for crowds | 1.7 MiB, on the way to 48 | Those of removed directories stayed | They last a minute |

Reading the code found one more. A mount kept only files to its limit on inodes, since invalidating a directory breaks
`getcwd`. It now asks Linux 6.18 or later to prune them, which spares those in use.

**The grace.** A shorter wait for a new leader would have been simpler, but a node that has the file open and is briefly
cut off would lose it. Instead the leader logs a mark every 5 s while any file waits, and logs holds, which are rare.

**Wrong guesses.** The groups' logs, which may hold 32 MiB each, were the first suspect. They held under 2 MiB in all.
jemalloc's slack was the second: it is about 30 MiB, and level.

**Not done: dropping files' bytes for age.** It would level any node in a fixed time, where a quiet one now takes hours
to fill its cache. But a processor at the studio's peak meets the same image about twice an hour, and would fetch it
again to save memory that its owner has already given it. `wick status --memory` shows the cache instead.

**Afterwards,** in 30 minutes and 166 faults, as means over five minutes. The machine was shared, so the load varied.

| MiB | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| A server | 120 | 157 | 160 | 172 | 168 | 169 |
| Its disk | 405 | 412 | 449 | 541 | 513 | 491 |
| A processor | 44 | 45 | 47 | 47 | 47 | 46 |
| A workstation | 20 | 20 | 20 | 20 | 20 | 20 |
| Six mounts, two still filling their caches | 23 | 28 | 29 | 30 | 31 | 32 |

Before, the server was at 200 to 258 MiB from its third minute, and the processor at 77 by its ninth. In three pairs of
runs at the studio's peak on a quiet machine, p99 job overhead was 37, 39 and 61 ms before and 37, 42 and 48 after.
The change to listings came after these measurements.

The long runs also found [stores that never recovered from a full disk](full-disks.md).

With 12 servers, 200 processors and 100 workstations, in 23 minutes and 136 faults, a server's means for each sixth
were 75, 110, 119, 124, 125 and 123 MiB. At 18 minutes its 121 MiB were 19 of program, 12 of stacks, 22 of the stores'
caches and buffers, about 22 of channels and their replies, 22 of other heap, and 24 of the allocator's slack. A
processor stayed between 38 and 46 MiB once its cache was full, as its index filled and was replaced.

## The third search

We expected stacks and the allocator's slack. In an hour of `tests/promises` with 3 servers and 229 faults, both were level. These
are one server's means for each third, in MiB:

| | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Resident | 301 | 345 | 347 |
| Outside the heap | 96 | 103 | 105 |
| Stacks, of that | 20 | 21 | 21 |
| Kept replies | 55 | 84 | 85 |
| The cache of keys | 25 | 34 | 39 |

Kept replies moved in steps of 10 to 45 MiB, and peaked at 132. We took those for large replies to clients that had crashed, which
stayed for their channel's ten minutes. A cluster's server now forgets such a channel once it has been silent for 20 s. Its large
replies are all to reads, which can be made again. A user's service keeps the ten minutes.

Afterwards, in 24 minutes and 121 faults, kept replies were 14, 9, 23, 13, 21 and 10 MiB by sixths. But the server still went from
228 to 267 and 283 MiB by thirds, while its disk went from 714 to 913. That run is too short to tell filling caches from a leak.

A busy processor went from 72 to 85 and 93 MiB in the first run, and from 67 to 73 and 80 in the second.
[The hour on separate machines](outside-check.md#the-hour-on-separate-machines) found the probable cause.

## Simulated days

An hour cannot tell a filling cache from a leak, so `build/bench_days` runs three servers and two processors for days, with a job from a new session every
2 s. It prints the heap of all of them, with their disks. The file caches took eight hours to fill, at 36 MiB an hour.

| Hours | 1 | 4 | 9 to 18 | 19 to 28 | 29 to 38 | 39 to 48 |
| --- | --- | --- | --- | --- | --- | --- |
| MiB, mean | 190 | 300 | 410.7 | 410.5 | 412.3 | 413.0 |

From the ninth hour on, single hours ranged from 406 to 419 MiB. The means moved by 44 bytes for each job, which is within that spread, but a leak so slow is not ruled out.
The simulator has no RocksDB, jemalloc, sandboxes or mounts, so this says nothing of those.

## A steady hour

Three servers, two processors and a mount ran for 75 minutes with no faults: 26,000 jobs, each in a new folder, and 111,000 saves, all removed again. `retention` was 1 minute,
`job_memory` 2, and the file caches 32 MiB. The disks stayed at about 630 MB in all. These are means of ten minutes, in MiB:

| From minute | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| A processor | 65.7 | 66.1 | 66.2 | 66.2 | 66.1 | |
| The mount | 73.3 | 73.8 | 73.6 | 74.2 | 74.2 | |
| A server | 105 | 110 | 114 | 118 | 121 | 125 |
| Its heap | 53.8 | 56.2 | 59.0 | 61.4 | 63.9 | 67.2 |

The processors levelled off. The servers did not, although every cache with a figure had by minute 25. Heap profiles of a second such cluster found two holders, each of about a third of the rise:

- **Jobs' profiles,** one for each folder. They stop at 16 MiB for each group, which this load would reach in half a day or more. They now have a figure, `profile_cache_bytes`.
- **The leaders' record of cached names.** It is cut back once it has doubled after a holder's first hour, so not before the second has ended.

Neither was made smaller, since both are bounded and save round trips. The last third is within the profiles' noise, and was not found. A run of a day would tell.

## A finer profile

Nine minutes of such a load, with 7,189 jobs, were profiled with a sample for each 8 KiB. On the queue's leader, from the third minute on, write buffers made most of the difference. Two smaller holders grew:

| Holder | In 5 minutes | Its bound |
| --- | --- | --- |
| Verdicts on capabilities | 0.44 MB | Ten idle minutes |
| The scheduler's record of where similar jobs ran, in `run/warmth.cc` | 0.29 MB | 100,000 keys |

The second would go on for hours at the steady hour's rate, by about 1.5 MiB in each. That is a part of the last third. The run was too short to find the rest.
