# Filling tiles

## The problem

[Refusing Linux's guesses](parts-of-chunks.md#linuxs-guesses) saved the bytes, but a mapped tile then crossed FUSE once for each page. In a profile of `bench/frames/run.py` on a
32-core virtual machine, a third of the frames made three quarters of all requests. Each cost about 20 µs in the node and 30 in the job, most of it in waking the other side.
That is as much as fetching the page. `pread` met the same for the second of two neighbouring tiles, where Linux asks for 128 KiB.

## Options

| Option | Why not |
| --- | --- |
| Serve the window around the fault, and refuse only those ahead | 128 KiB for a tile of 42. By arithmetic, twice the cost of the pages |
| A small `max_read`, so that a window comes as several requests | Every stream would pay, and the parts of a window look like a program's own reads |
| A thread in the sandbox drops the refused pages and advises Linux to read the tile | Linux keeps the pages coherent, but that thread must hold the file open, which changes what a writer is given |
| Store the pages from the node's loop | A store waits for the page's lock, which another thread's read may hold until that loop answers |
| Store them from a helper thread | If the node is killed meanwhile, the thread can never end, and keeps the node's sockets and the connection |
| **A helper with its own descriptors, on a clone of the connection** (chosen, and the only one built) | Linux 6.1 refuses the clone, and pages then come singly as before |

When the node's own descriptor closes, Linux fails the requests that were read through it, which frees the helper. Only refused pages are filled. They are in Linux's cache
already, so the only reads of them are a job's own, which end when it is killed.

The first page is answered only after the fill. Answering first would save a waking, but the job would race the helper for every page.

## How long is a tile?

Filled pages hide how far the reader went. Leaving the last page out would show it, at one more crossing for every tile, and would say only "at least" or "less". So a few runs are measured page by page.

**A wrong start.** The first version fetched only what it filled, which ends with the refused window: 16 pages. An unaligned tile of 64 KiB has 17, and so took two round trips.

## What it gains

One cold frame that reads 40 MB of tiles, by itself:

| Reader | Requests before | After, and fills | MB fetched as parts, before | After |
| --- | --- | --- | --- | --- |
| A mapping | 10,443 | 3,177 and 647 | 45.5 | 45.6 |
| `pread` | 1,594 | 1,181 and 110 | 47.7 | 42.1 |
| OpenImageIO | 1,947 | 1,383 and 93 | 49.2 | 45.0 |

With 48 such frames on 8 processors, requests fell from 194,000 to 91,000, and bytes on the wire for each useful one from 1.37 to 1.27. The processors' core-seconds
for each GB went only from 11.4 to 10.8, in single runs on a saturated machine. We had guessed at twice that gain.

## Sealed trees

Their connection served every guess, so 200 mapped tiles of 48 KiB fetched 58 MB. They now fetch 13, in 723 requests where there were 405.

That connection outlives its pages. The rule that no byte is refused twice would have given the waste back as Linux reclaimed them. It guards only against a
Linux that really needs several pages at once, so it now covers only reads that have a folio's shape. A workstation is left as it was: its link is its own, and a guess there costs less than a miss.

**A bug.** When no page could be added, the sealed connection answered with all that it had fetched, and Linux failed the read with `EIO`. A fault tries again, so the test of a mapping passed.
`bench/frames/run.py --seal`, which mixes readers on one file, found it.
