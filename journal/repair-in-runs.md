# Repair in runs

**The problem.** Repair ran at a tenth of the disks' speed, in no order of urgency. It fetched one chunk of 256 KiB with each call, and each cost its source a seek: 8 ms for 1.3 ms of
reading. Each file also had its own commit, and about two syncs.

The disks are a model under ext4: 200 MB/s, 8 ms for a seek, requests in elevator order. The log is elsewhere. One of four servers is killed, with files of 0.3 to 4 MiB, 1.5 MB on average. A surviving disk
reads as much as it writes, so 100 MB/s is all that it could do. The machine had four times as many busy threads as cores, so the seeks are the surer figure. Each row is one run, and adds to the one above.

| Change | Seeks for each MB | MB/s for each disk |
| --- | --- | --- |
| Before | 10.7 | 9.7 |
| A call fetches a file or 16 chunks, which the source reads together. One writer takes them, and commits are shared | 3.8 | 16 |
| A blob that came in one write is not read back to look for spare chunks | 2.7 | 24 |
| On a further disk a save's chunks and root go to one volume; the scrub reads runs too | 2.0 | 19, with a stall |
| Linux is told of a long read all at once; no stall | 1.9 | 36 |
| Three disks in each server, and a minute's wait after the saves | 1.5 | 43 |

The stall was the placer's rest, which is ten times its last round, and had counted a call to the dead server. The last row's wait lets the copies from hedged saves be erased. Until
then a taker finds such a copy and reads it through, which the rate does not count. That was first taken for fragmentation.

When one of a server's three disks was lost, the other two took in 109 MB/s each, of 200. With the volumes in the data folder the rate went from 9.7 to 35, and on a stripe of twelve from 15 to 67 for
the whole stripe, which the disk's queue takes for one disk.

**The target of 60 MB/s is missed.** One seek for each file and two for each 8 MiB written are 0.9 for each MB, which gives 58. So with files of this size the target is at the floor.

## Volume order

Having each source walk its volumes and push what is wanted was weighed, and not built. When one server of twelve dies, a survivor is the source for one in eleven of its files, and for a dead disk one in 130. The gaps
are then longer than a seek, so only a small benchmark would gain. Files go in the order of their numbers, which costs nothing and shortens the seeks of a real disk.

## Nearest to loss first

A leader sees from its totals whether any file is down to one copy, and sweeps for those first. The catalogue does not know of disks, so a server that has lost one asks each file's other holders. It fetches at once what has under two
copies, and the rest in a second pass.
