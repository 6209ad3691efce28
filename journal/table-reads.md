# Reading the store on the loop

## The problem

With 40 million names on 12 servers, a server holds about 1.8 GB of tables and RocksDB's cache is 384 MB, so most
random lookups miss it. Each miss went to another thread and back, although Linux had the block in memory.

## Options

Both were run against the same loaded cluster, each alternating with an empty one; medians of three, on 12 cores
of a shared 32-core VM.

| A miss in RocksDB's cache | p99, 16 at once: empty; loaded | p99, 1,024 at once: empty; loaded | Loaded, a second |
| --- | --- | --- | --- |
| Always goes off the loop (`table-reads-offloaded.patch`) | 0.91; 3.70 ms | 10.0; 31.8 ms | 142,000 |
| Is first tried with `RWF_NOWAIT` | 1.46; 1.73 ms | 11.1; 16.9 ms | 219,000 |

The second won. RocksDB's own "do not wait" mode knows only its own cache, so this takes a file class of ours and a
thread-local flag. A cache large enough for all the names was not tried, as it would break the 2 GB bound.

## A crowd

With 1,024 callers the p99 was still nine times an empty cluster's. A profile put over half of a loop's time in RocksDB's
`Get`, and over half of that in finding the parts of partitioned filters and indexes in its cache. Once one loop is full, all
the callers queue for it. So reads that arrive together now leave the loop in one trip. With 16 million names on 12 servers,
on a quiet 32-core VM, medians of three:

| A read that misses Wick's own cache | p99: empty; loaded | Ratio | Loaded, a second |
| --- | --- | --- | --- |
| Stays on the loop | 1.4; 13.0 ms | 9.3 | 667,000 |
| Leaves it, in a party of 3 or more | 1.4; 4.1 ms | 2.9 | 803,000 |
| Leaves it, in a party of 8 or more | 1.4; 3.2 ms | 2.3 | 873,000 |
| **The same, with whole filters and indexes in memory, and hashed blocks** | 1.4; 2.5 ms | 1.8 | 1,017,000 |

The last row needed a store of its own. Its price is about 2 bytes of memory a key, which the cache gives up.

## What failed

Loading real files is too slow for this test, so the benchmark fills most of the tree with symlinks whose entries are as
large as a file's.
