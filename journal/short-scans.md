# The scan that ended early

**How it showed.** On a cluster of 40 million names, a server that nobody had touched logged "fetching 206 files that
are missing". Thirteen minutes and one restart later it logged the same, with the same number.

**Wrong guess.** 206 entries of the index of holdings are about 16 KiB, so a scan seemed to have skipped a block there. The
volumes said otherwise. The blobs that had been fetched were in the same range both times, and were one in twelve of the
blobs in it: one group's share of one page of the audit. That group's listing had come back short, with no error, and
the audit had erased what was not listed. The second time, the other holder of half of them had been wiped for a
benchmark, so 103 files had no copy. They were readable again after the next restart, most likely because the erasures
had not yet been flushed from the index.

**The cause.** A scan first tries RocksDB's cache alone, and leaves the loop when the iterator says "incomplete". In
version 7.8 the iterator does not say so if it is the first block of a level's next table that is missing. It drops the
rest of that level and reports success. That happens only on the path that looks for range deletions. Wick has none, so
the fix is the read option that ignores them.

**Why nothing had caught it.** It needs two tables side by side in one level, which ordinarily takes hundreds of
megabytes, and the simulator has a store of its own. The earlier runs at 40 million names never compared a listing with what was stored. A snapshot's
count and digest are no defence, since the source computes them from the same scan. The test now makes twelve tiny
tables by flushing, reopens the store and warms only some.
