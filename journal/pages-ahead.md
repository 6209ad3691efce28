# Giving Linux a program's pages before it runs

**The problem.** Since [shared pages](profiles-and-shared-pages.md) were deleted, a program outside a sealed tree is faulted in through each job's own connection.
A warm compile sent 357 reads, one after another, 0.2 ms apart. That was 65 of its 95 ms of overhead, though answering them took only 20. [The set-up](peak-traces.md) is the same.

| Option | Verdict |
| --- | --- |
| A larger window for Linux's reading around a fault | Only root can set it, for a whole mount, and it would ruin scattered tiles |
| A thread in the sandbox calls `readahead` | It needs no new rule, but every 128 KiB still crosses the node's loop, ahead of the job's own requests. Not built |
| Storing pages while the program runs | A store waits for a page that is being read, and can land after a write or a lock's change of version. Not built |
| **Storing them before the first open, which waits** | Chosen. No read or write can be under way, so nothing else in the mount need know of it |

Waiting loses the overlap of fetching with running. But a megabyte costs 2 ms to fault in, 0.4 to store and 1 to fetch, so it pays unless half of the profile is wrong.

| Overhead, ms | Before | After | Reads before | After |
| --- | --- | --- | --- | --- |
| `toolchain`, warm | 95 | 60 | 357 | 1 |
| `toolchain`, cold | 129 | 106 | 357 | 1 |
| `python`, cold | 91 | 77 | 56 | 0 |
| `python`, warm | 70 | 68 | 56 | 0 |
| `filter` | 35 | 33 | 39 | 0 |

**What went wrong.** A job that followed a wider profile made no reads, so its own new profile had no chunks, and the user's next job took 214 ms. Shared pages had had the same
bug. A new profile now inherits what was given.
