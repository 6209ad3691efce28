# A job that writes a gigabyte, and many that write a little

All runs are on a 32-core virtual machine with a load of 35 to 90 from other work, at 2% loss and a 1 ms round trip.

## One large file

The target is 1 GB/s, and it is missed. A job wrote 122 MB/s, but 367 with the same loss and no delay.

**The first guess was the rate control.** It was the built-in delay, which sent every packet by a system call of its own,
on the loop. Holding whole bursts gave 296 MB/s. That is a gain in the measuring and not in the product, and 7bee117's
figures under `--delay` suffer from it.

The disk, which both copies share here, took 246 MB/s from `dd` at the time, so the rest was measured with the servers on
tmpfs. 1,000 MiB in 4 MiB writes, three rounds in turn; the first was the quietest.

| Variant | MB/s | Seconds of the writer's loop |
| --- | --- | --- |
| 7bee117 | 188, 151, 139 | 5.5, 6.3, 6.2 |
| Bursts are delayed whole | 764, 332, 314 | 1.3, 2.0, 2.1 |
| And the draft keeps FUSE's buffer instead of copying it ([patch](large-writes-uncopied.patch), against c482244) | 628, 303, 317 | 1.6, 2.1, 2.0 |
| Instead, a long file stops going into the node's cache (kept, since it would flush that) | 601, 336, 363 | 1.7, 1.8, 1.9 |
| Both | 591, 305, 427 | 1.7, 2.4, 1.9 |

A simulation that writes 1,050 MB through HDF5, with its own arithmetic, made 233 to 301 MB/s in four runs, on tmpfs and
on the disk, against 97 to 143 for 7bee117. Straight onto the local disk, with an `fsync`, it made 272.

The copy looked like a fifth of the loop, but removing it gained nothing that can be told from the noise. Copying fell
only from 19% of the loop to 15%; the rest is presumably the copy into packets.

**The limit is the cost of each packet, on one loop at each end.** The writer's loop spends about 24% in `sendmsg`, 15%
copying, 13% reading from FUSE and 8% encrypting. Each holder's loop needs 1.2 to 1.7 s for a gigabyte, so
a faster writer alone would gain little. More needs one upload to be received on several cores. The close takes under 0.2 s,
since chunks are sent as they fill.

## Small writes

1 MiB in 8 KiB pieces takes 6 to 9 ms, and took 13 to 15 while [each write read `/proc`](five-rules.md). That is 128
crossings of FUSE between two cores. Two ways round them were not built:

- *Passthrough to a memory file.* The mount then sees no write. It could not send chunks early, tell a writer from an heir
  or notice a log, and an open file cannot be switched back, so a large output would have to fit in memory.
- *Linux's write-back cache* also hides who wrote, and Linux refuses it on a connection that uses passthrough for reads.

## Many open outputs

With 360 outputs open on one processor, the servers wrote 8 times the bytes. Each draft held one unfinished chunk, those
filled the drafts' 64 MiB, and a full budget made *every* draft send its unfinished chunk, to be sent again after the next
write. One fast writer had the same effect on all the others. Now chunks that are being sent have a budget of their own,
each draft adds room for one chunk, and only the excess is shed. The servers write 2.5 bytes for each byte saved, with 120
outputs or 360. Past the size of the file cache, about 1,100 outputs for 256 MiB, the excess is still sent repeatedly.

## Off the loops, and out of the caches

A later profile, on an 8-core virtual machine with its own disk, overturned part of the first section. A gigabyte cost each holder
8 s of processor time, and over 40% of all the work was in finding new pages, mostly for Linux's cache of the volumes. A virtual machine's host
supplies each such page at about 4 ns a byte. The writer kept up to half its cache's size of the file as well, and that size grows
with use.

Four changes went in together, so their shares are unknown. Past 32 MiB, the holders write to volumes that they drop from
Linux's cache after each sync, so the same pages are used again. The writer keeps only the first 64 MiB. It sends through couriers.
And both ends hash in batches.

| | Seconds | Writer's processor time; its loop's | Each holder's; its first loop's |
| --- | --- | --- | --- |
| Before | 3.6 to 7.2 | 3.4 to 7.3; 2.4 to 6.2 | 7.8 to 9.6; 1.4 to 2.2 |
| After | 1.5 to 1.9 | 2.8 to 3.2; 0.6 to 0.7 | 2.6 to 3.7; 0.4 to 1.1 |

Then, each by itself, while the host was busier:

| Change | Gain |
| --- | --- |
| Batches wait 10 ms to fill, not 3 | Hashing in lanes had been 16% of the samples, and was 7%. The time was within the noise |
| Twice as many chunks on their way | 2.08 s to 2.01, 2.40 to 2.36, and 2.37 to 2.22 |
| Holders relay through couriers | Their first loops worked 0.45 s, from 1.25. The upload took 2.0 s, from 1.9. Kept, since those loops serve every call |
| Two channels to each holder | None, so it was left out |
| Never relaying | About a tenth faster here, in most rounds. Not kept, since one machine has no link to spare |

**The limit is now the disk,** which both copies share here. It was busy for four fifths of the upload, and six plain writers that
sync every 4 MiB took 1.3 s for the same 2 GB. `O_DIRECT` would save each holder's copy into the cache, and was not built.

**The price** is that the first reader of such a file waits for the disk and for those new pages: 2.0 to 3.2 s for 1.26 GB,
against about 1.0 for later readers.
