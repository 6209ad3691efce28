# Folders that other jobs are writing in

**The problem.** Studios keep scripts and sources beside their outputs. Such a folder changes too often to be leased whole, so each `stat` of it, each listing
and each look for an absent name was a round trip. A Python that starts in 120 ms took 482, with 76 waits. A prefetch also gave up on any folder in which one name
was claimed, and on all below it.

| Option | Verdict |
| --- | --- |
| Lease it whole anyway | Each writer waits for every processor that has ever looked |
| Lease it whole for a short while after each look | Ending such a lease needs Linux to drop every name, which waits behind any create in the folder. Waiting that out keeps a node listening for half a second |
| Lease the absence of every name that does not look like the outputs | No notices at all, but it does nothing for the time or for listings, which Python needs. Random temporary names spoil it |
| Show an isolated job the folder as it was at its start | No round trips, but it is stale: a job can tell by the clock |
| Always give the present as the folder's time | Python then lists it for every import |
| **A mirror, with one notice and a catch-up** (chosen) | One round trip for each change while the job is looking. Each notice is paid for by a call that the reader would have made anyway |

Only the last was built. No design gets to zero while another job holds a claim there, since a listing must ask that job whether it has closed its file.

**A wrong guess.** At first a mirror did not answer for directories and symlinks, so that paths through them would get leases that Linux can use. `ls -l` of 2,000 symlinks
then made 2,005 calls. Now any name gets its own lease at its ninth use.

**A trap.** A cover cannot end when its notice is sent. A second change, to another name, would be acknowledged while that notice was still on its way.
The tests catch that bug when it is planted. They also catch a reply that a notice has overtaken being trusted, and a node's own change being missed.

## What it gained

`bench/programs/busy_folder.py all --jobs 24 --jobs-per-second 12 --processors 6` ran once with each build, side by side on a very busy 32-core machine. Other changes
lie between the builds too, so the last column is the control. Times are medians, in ms.

| Kind | Waits for names, before | After | Time before | After | With the outputs elsewhere, before and after |
| --- | --- | --- | --- | --- | --- |
| `python` | 72 | 2.4 | 278 | 114 | 114; 111 |
| `gcc` | 5.3 | 2.2 | 85 | 79 | 91; 95 |
| `g++` | 15 | 3.1 | 447 | 415 | 410; 408 |
| `make` | 13 | 2.3 | 132 | 101 | 110; 98 |
| `java` | 10 | 8.9 | 1,357 | 1,304 | 1,281; 1,200 |
| `shell` | 16 | 5.3 | 101 | 54 | 51; 52 |

Over all 14 kinds, a busy folder added 30 ms before and 6 after. What is left is mostly one `stat` of the folder after each change, and listings that meet a claim.
