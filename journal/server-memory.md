# Why a server's memory kept rising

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
faults changed a group's leader every 22 s. It shrank in calmer spells, and was left so.

The long runs also found [stores that never recovered from a full disk](full-disks.md).
