# One store of pages on a processor

## The problem

Each job has a FUSE connection of its own, so a tile that its processor had cached still put the job to sleep, crossed FUSE, and was copied into new pages of that job's. A warm job made 480 requests for 480 tiles.

Two caches that jobs shared have been deleted. [Passthrough](profiles-and-shared-pages.md#why-shared-pages-were-deleted) rewrote pages that a job had mapped, and [sealed trees](sealed-trees.md#why-it-was-deleted) were a second file system.
Here a job still opens every file through its one mount, the library only copies, and a page of a store has one content for ever. The invariants are in `offer_layout.h` and `page_stores.h`, in the patch. This too [has been deleted](#why-it-was-deleted).

## Options

Only those in bold were built.

| Question | Option | |
| --- | --- | --- |
| What is shared | One arena for each root capability | Its pages would be used again, which is cheaper than new ones. But a root reaches less over time, and users would share nothing |
| | **A sparse file for each version** | A job is shown only files that it has open |
| How a job gets it | A sealed `memfd` | The seal also forbids punching holes. Without one, a job that runs as the node's user can change its mode |
| | **A hard link in a folder that the job sees read-only** | It costs each job one more bind mount |
| How it is read | A mapping | A bad buffer would crash the program, a hole would take memory, and each process would need a table of them |
| | A descriptor that is kept | Programs close and replace descriptors that they do not know |
| | **An `open` and a `pread` for each read** | Eight short system calls, so reads under 2 KiB are left to Linux |
| Which file a descriptor is | `st_ino` | It is only as exact as the mount's numbering |
| | **`name_to_handle_at`** | It gives FUSE's own id, which is never used again |
| How the node hears of hits | A ring that the job writes | The job could cut the file short under the node |
| | **An `ioctl` after 32 hits or 1 MiB** | A process's last few hits are never heard of |
| A notice about the file | Drop the store | Each change of leader would empty every processor's cache |
| | **Withdraw the offers, and judge its capabilities again** | The store is replaced only if one has been revoked |

A job can map a store's holes, which takes memory that the cache has not counted. So each second a store that is larger than its pages is emptied.

## Results

`bench/frames/run.py --shape gigabyte --clean --texture-mb 500 --tile-mb 200 --frames 4 --threads 8`: one cold frame, and three whose tiles are four fifths cached. One run of each, on 8 cores of a machine at a
load of 160, so trust the counts more than the times.

| | Before | After |
| --- | --- | --- |
| Requests of FUSE | 18,428 | 6,827 |
| The processor's core-seconds for each useful GB | 2.7 | 1.5 |
| A warm frame's overhead, ms; of that, its tiles | 524; 490 | 229; 56 |
| The cold frame's overhead | 1,647 | 966 |

A C program read one file of 200 MiB that its processor had cached. Each cell has its requests of FUSE, and the core-seconds of the job and the node together.

| | Before | After |
| --- | --- | --- |
| Half of it in scattered `pread`s of 20 KB, by four threads | 4,856; 0.19 | 190; 0.09 |
| The same by `fread` | 8,190; 0.52 | 7,983; 0.55 |
| All of it in `read`s of 128 KiB | 1,611; 0.24 | 210; 0.07 |
| In `read`s of 8 KiB | 1,614; 0.24 | 813; 0.31 |

The last row lost, since each hit takes several microseconds. So a run of short reads now goes to Linux, as before.

Mappings and stdio gained nothing, though stdio [now does](cost-of-a-tile.md#stdio). If the library has asked for the same file, their bytes are copied once more, out of the store.

## What the tests found

The model's planted eviction bug went unnoticed at first: a cache of five chunks seldom evicted the very chunk that was being read. The model now also shrinks the cache between a reader's calls.

So did the first comparison with Linux's own reads, when the withdrawal of offers was taken out. Its one long story soon read its file twice over, which left it to Linux. Short stories on new files catch that bug, and 600 of them found no other.

## Why it was deleted

An outside test of 0.5.0 showed [three ways](bugs/the-librarys-reads.md) in which a program could tell these reads from Linux's, and one of them gave another file's bytes.

| Option | |
| --- | --- |
| A descriptor far above the program's, checked after the copy | The check races too, and `close_range` and seccomp still meet it |
| Map the store | A bad buffer crashes, and each read must still ask Linux which inode its descriptor is for |
| Stand down at `prctl` or `seccomp` | It mends one of the three, and not for a program that makes the call itself |
| **Delete `read`, `pread` and `fread`, the offers and the stores** | A read is Linux's own again. Cached bytes are all on the node's heap |

[The patch](store-of-pages.patch) brings it all back. Mates, fills, pushes and sweeps did not rest on it, and stay.

Two jobs in a row read a file of 100 MiB on one processor, before and after the deletion. These are their requests of FUSE, from one run. The machine was too busy for times.

| | Cold: before; after | Warm: before; after |
| --- | --- | --- |
| 2,000 scattered `pread`s of 20 KB | 1,938; 2,005 | 68; 2,005 |
| The same by `fseek` and `fread` | 1,946; 3,836 | 76; 3,836 |
| All of it in `read`s of 128 KiB | 121; 805 | 105; 805 |
| In `read`s of 8 KiB | 809; 808 | 809; 808 |

So a cached tile costs one trip again. By [the results above](#results), that takes a warm frame's overhead from about 229 ms back to 524.
