# Many disks in a server

**The problem.** A server had one folder of volumes and one index. So 90 TB needed RAID under each server: parity on top of three copies, or a stripe in
which one dead disk costs all twelve. Losing the index meant reading every volume, which is 63 hours at 1 PB.

## Where a disk is known

| Option | Verdict |
| --- | --- |
| A server process for each disk | 144 servers in the roster and in every client's channels, and twelve logs on one flash disk |
| The catalogue names each copy's disk | All servers could then take a dead disk's files. But every move within a server is a commit, and the totals for each set of holders grow from 220 lines to 380,000 |
| A server stripes each blob's chunks over its disks | A lone stream gets twelve spindles. But one dead disk damages nearly every file on the server, and a file of 1.5 MB costs six seeks |
| One index for all disks | One lookup in place of up to twelve. But dropping a disk is a scan of all, and losing the index rereads all |
| **A whole copy on one disk, an index for each, and only the server knows** | Chosen. No record of the catalogue changes. A lookup in the wrong index costs 2 µs, and a table of guesses spares readers most of those |

A dead disk's copies go to the same server's other eleven, which take under an hour at 90 TB.

## One mechanism for five cases

The first plan tied an upload to a disk at its first chunk. That fails for an edit, which sends its changed chunks before it names the file that lends the rest. So
chunks may lie anywhere, and the seal gathers them where most of them are. The same step then serves a disk that fills in mid-upload, one that turns suspect, one that
retires, and one that returns after its files were fetched again. Nothing is erased until the new seal is synced.

Retiring first moved the versions of a file in turn, and knew them by their lowest location. In 5 seeds of 32 each version's own last chunk was the
lowest, so they moved at the same time, and 18 MB became 70. They now take turns chunk by chunk.

## Telling a disk from a folder

An unmounted disk leaves an empty folder on the root file system, which looks just like a new disk. Device numbers change at boot, and a test's disks are all on
one device. So only the operator's command writes a label. The exception is a wholly empty data folder, within which nothing can be a mount point.

The label alone was not enough. An older copy of a disk has the same one, and when it was mounted between two looks, the server went on writing to the disk that had left. The folder's inode is now compared too.

## A disk that hangs

Cancelling a thread waits for its system call, and that would stop the whole loop. So calls to a further disk run in threads that are never cancelled, and callers
leave them behind. A disk is given up after 10 s without an answer. It was 30 at first, and a save timed out when two of its three servers each had a hung disk. A wrong verdict costs copying and nothing else, since the disk is not erased and is taken back.

A real disk that failed one call in ten passed its tests, and could seldom be opened. The audit waits for a disk that is opening, so nothing was repaired meanwhile. Such a disk now counts as failed, and rests
four times as long after each failure.

Receipts and unfinished uploads assumed that a server's disk changes only when it restarts. In place of a second mechanism for each, losing a disk now counts as a restart.

## Rebuilding an index

Reading only the headers saves nothing, since they are 256 KiB apart and a seek costs 1.5 MB. A copy of the index on each disk could be out of step with it. So a full volume ends
with its headers, which is 0.04% of it. A summary does not prove that its chunks are sound, so where the index already has a chunk, the newcomer is read first.
Otherwise a record that had been mended could replace its own repair.

The index takes 7.8 MB of memory for each TB, where 22 had been estimated. It could still have squeezed the cache of names from 384 MiB to 16, so it now takes at most half of that.
