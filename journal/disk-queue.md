# A queue for each disk

**The problem.** On modelled hard disks (200 MB/s, 8 ms for a seek, requests in elevator order), a scrub, a repair or four cold readers caused 60 to
280 elections. Every read had a thread of its own, so a hurried scrub gave the disk 128 at once. The log's next write waited behind them all,
and a leader whose log is 600 ms late hands over.

| Option | Verdict |
| --- | --- |
| Linux's I/O priorities | Only some schedulers obey them, and none does once the disk has the request |
| A limit on requests, alone | An elevator puts off a distant write for as long as it gets nearer work, however short its queue |
| A window that follows the disk's latency | Designed, and not built. Cached reads widen it, and a disk whose syncs are all slow narrows it to nothing |
| **A fixed window of 32 MiB, in which a request also costs 1.5 MiB for its seek, and a pause while the log is late** | Chosen. That is 18 chunks, or 170 ms of one hard disk, and still fills a stripe or a flash disk |

With it a scrub causes no election, and the slowest of 157 small saves beside it took 0.2 s. Four cold readers cause none either (0.24 s), and
nor does a repair, which ran at 9.6 MB/s for each survivor where it had 5.

Cached reads must not wait. `RWF_NOWAIT` cannot pick them out, since it starts the read that it fails, outside any queue. So `mincore` does.
The writer of small files counts as the log: it has one write at a time, and a save waits for it just the same.

**A queue is not a dead holder.** A reader used to ask the second holder after 20 to 300 ms, which doubled the load just when every disk was
busy. A holder now says in its replies and probes whether reads are waiting and also ending. One whose disk has stopped does not say so, and is left as soon as before.
