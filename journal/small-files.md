# Saving a small file in one round

**The problem.** One writer saved and named about 600 files of 4 KiB a second, where 4× MooseFS with syncing on was
about 1,000. A save was two rounds in sequence, each with a sync and four sleeping cores to wake: one to the holders,
and one commit.

**First guess: the sync.** Appending 4 KiB and syncing took 296 µs; writing over zeros took 118 µs; `fallocate` gained
almost nothing (271 µs). Small saves now go over zeros, but that bought only a tenth.

Files a second on 12 cores of a shared virtual machine, alternating, as medians of three. Compare within a column.

| Design | 1 writer | 512 writers | 1 writer, a later run |
| --- | --- | --- | --- |
| Two rounds, appending | 577 | 20,337 | |
| Two rounds, over zeros | 660 | 19,190 | 698 |
| The bytes live in the catalogue for good ([patch](small-files-in-catalogue.patch)) | 1,326 | 18,006 | |
| Carried in the commit, each delivered at once | | | 1,043 |
| Carried, and delivered in bursts of 20 ms (kept) | | | 1,217 |

**Why not keep them in the catalogue.** It is the fastest, and cold reads took 0.05 ms instead of 0.3, since the server
that judges the capability also has the bytes. But it was slower with many writers and left a third more on the disks.
Every such file would be in five stores and in every snapshot, reads could not be hedged, and there would be two kinds of
file for scrubbing, repair and `stat` to know about.

**Carrying** gets most of the gain and leaves one kind of file after 100 ms. It costs the servers more than two rounds
do, so a node uses it only while it has at most four saves in progress.

**What it broke.** `stat` named holders that did not have the bytes yet; it now waits for them. And a holder that was
wiped between its receipt and the settling commit passed its first audit, and was then listed for a blob that it lacked.
[Receipts now name the holder's run](erasing.md).

**The bursts that never were.** A later trace of one writer showed a delivery beside every commit. The code began a burst if
`max(now(), next_burst) == now()`, which holds in the simulator and never on a real clock, so outside it every file had
gone at once. Mending that made no difference that a busy machine could show.
