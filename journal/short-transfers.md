# The transfers of a short job

All figures are from one 8-core virtual machine that held the servers and the processor, at 2% loss and a 1 ms round trip. Its
host was shared, and the same run varied by up to four times within an hour. So variants ran in turns, and only figures in one
table may be compared. *Before* is `bb7cb0d`. *After* is `fea781a`, give or take the other work that landed beside it.

## Where the time went

The first guess was that the mix's `filter`, `link` and `render` jobs waited for cold reads, and for the rate control's start.
Their traces said otherwise. On a warm processor they kept most of their overhead, and the longest wait was the save of their
output, at 12 to 19 ms. A trace of every burst showed that the opening was never the limit: 172 KB left in 0.3 ms.

A save of 1 MB spent 17 ms before its commit, in these steps:

| Step | Milliseconds |
| --- | --- |
| Three early chunks travel, and their lost packets are sent again | 4.4 |
| The holders hash and sync them, and answer | 4.8 |
| Only then the last chunk and the root travel, and are repaired | 2.8 |
| The holders hash and sync those, and answer | 5.0 |

Each trip to another core, to hash or read one chunk, took 0.4 to 1.3 ms for under 0.2 ms of work, because that core was asleep.

## What changed

- **The seal leaves with the last chunks still on their way,** and the holder waits for them. It stores the seal's own data
  meanwhile, and writes the root last, so a root on a disk still means a whole tree.
- **A loop hashes or reads a chunk itself,** for up to a fifth of its time. Reading *every* chunk on the loop was tried first.
  A read that may not wait still allocates the pages that it lacks, so a file that was not cached took 1.3 s of the first loop
  for 0.6 GB, against 0.35. Hence the limit is on measured time.
- **[Parity](parity.md)** saves the round trip of repairs for a lone message.
- **The nodes of a hash tree** no longer queue behind chunks at the holder.

These were not timed apart, except for parity, whose gain between real processes was within the noise. Medians of 13 saves and 21
reads, in two rounds, in milliseconds. A save includes its commit, which takes 5 to 7, and a read is by a new process.

| | Save 172 KB | Save 1 MB | Save 2.2 MB | Read 150 files, 2.5 MB | Read 4 MB | Read 34 MB |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 13.1, 13.8 | 21.7, 23.4 | 30.6, 25.0 | 12.5, 11.9 | 13.9, 13.1 | 44, 42 |
| After | 11.8, 11.2 | 17.6, 17.4 | 28.0, 26.7 | 12.9, 12.5 | 13.7, 12.7 | 37, 35 |

What remains of a save is mostly syncs: 1.2 to 3 ms at each holder, since its volume grows, and then the commit's.

## A cold compiler

A compile with GCC in the name space, 40 MB in all, took about 135 ms on a restarted processor and 68 on a warm one, **both before
and after**. Its processor worked for 220 ms. The profile was flat: hashing 29 ms, page faults 25, the cipher 22, finding pages for
Linux's cache 19, copying into them 17, receiving 14 and acknowledging 15, in a slower run under `perf`.

| Variant, 15 runs each | Milliseconds | Page faults |
| --- | --- | --- |
| Every foreseen chunk asked for at once | 162 | 8,100 |
| 40 chunks at a time | 172 | 6,100 |
| And two channels to each holder | 162 | 5,900 |
| The same with 64 chunks | 161 | 7,100 |

A window of 48 with two channels was kept. It gains no time here, where freed memory was reused at once. It should on a machine
whose host must supply each new page, which was not measured. The old limit of 64 had never bound: it counted requests that had
reached the loop, and Linux queues them far faster than the loop reads them.

These gained nothing that could be told from the noise, and each was a line or two:

- `MADV_POPULATE_WRITE` on each receive buffer: 82 ms against 74 for a 34 MB file, and 77 against 77.
- Fewer threads asking Linux for pages, though they contend for one lock: 67 against 74, and 91 against 77.
- Starting couriers only past 4 MiB. It halved the processor time of a 4 MB read, but took 13.5 ms against 11.5, and the loop was
  full for the first third of a large one.
- Copying whole chunks into Linux's pages on the loop: 74 against 72, and 77 against 73.

## Each byte

**Pairs.** Sixteen lanes take 1.25 ms however few are full, and a short fetch seldom fills them. Two chunks with the SHA
instructions take 0.25 ms together and 0.37 apart, so batches of up to eight now go in pairs.

**Waiting on memory.** A packet's copy out of, or into, a large message cost as much as its cipher. Asking for the next packet's
memory first cut the two together from 10.9 and 12.4% of a stream's samples to 8.1 and 8.7%.

A stream of 1.26 GB still takes 0.9 s, as before, and costs its holders about 1.9 ns a byte between them. On a quiet host it took
0.7 s, at 1.3 ns.
