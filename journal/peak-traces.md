# Where the studio's short jobs spend their overhead

## The problem

Overhead at the peak [had risen](cost-of-the-frames.md) to about 80 ms at p50. Every call, FUSE request and step of a process was logged into one shared file, and
single jobs were read from start to end. The cluster had 12 servers and 80 processors, with its disks in memory, at 2% loss and 1 ms. It ran with real-time priority on ten cores
of a very busy virtual machine, so counts are exact, and times are good to about a fifth. Each figure is a median of 10 to 40 jobs in one run.

## The breakdown

| Milliseconds | Overhead | Until the start | In the command | Settling | The answer | The read | FUSE requests | Of those, reads | MB fetched |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `script` | 32 | 5 | 16 | 4 | 3 | 3 | 55 | 6 | 0.4 |
| `gcc` | 33 | 5 | 17 | 3 | 3 | 4 | 139 | 1 | 0.4 |
| `filter` | 42 | 5 | 21 | 6 | 3 | 7 | 61 | 39 | 4 |
| `query` | 47 | 5 | 27 | 4 | 3 | 3 | 79 | 62 | 2 |
| `render` | 51 | 5 | 37 | 2 | 4 | 4 | 70 | 25 | 6 |
| `link` | 90 | 6 | 63 | 4 | 4 | 12 | 232 | 48 | 2.7 |
| `unpack` | 92 | 5 | 45 | 16 | 4 | 22 | 469 | 4 | 0.4 |
| `make` | 98 | 5 | 79 | 2 | 4 | 3 | 300 | 5 | 0.5 |
| `python` | 101 | 6 | 84 | 2 | 3 | 3 | 234 | 56 | 9.5 |
| `toolchain` | 136 | 5 | 120 | 3 | 4 | 3 | 537 | 357 | 35 |

The queue, the sandbox and the answer take about 8 ms together. Most of the rest is inside the command, where a request costs 0.12 to 0.25 ms with its two wake-ups.
The slowest 5% were all `toolchain`, apart from a `query` that fetched its rows one at a time.

## What was changed

| The trace showed | Change | Its own gain |
| --- | --- | --- |
| A first fetch from a peer took 10 to 12 ms after its referral: a channel, two verdicts, and a lease for each | A holder with bytes to spare sends a job's first 12 MiB itself | A cold `filter` 47 to 39, `python` 110 to 91; calls 150 to 115 |
| Two jobs in three met a processor that had never run their program, since warmth was kept for each user and directory | Placement falls back on where the program ran for anybody | With four kinds, cold jobs 45% to 25% |
| SQLite opens even an immutable database for writing, and such files were never fetched whole | They are, and a profile fetches them ahead | `query`: up to 170 calls to 38 |
| Fetching waited 1.3 ms for the launcher's check of the machine | The spare's mount starts first | 1.3 ms for every job's prefetch |
| A processor's first `create` read the servers' clock | It is read as the first job is prepared | 1 round trip |
| A warm compiler faulted 357 times | [Pages are given ahead](pages-ahead.md) | 95 to 60 |
| A compile waited for the absence of `SOURCE.gch` in a busy folder | Profiles keep such suffixes of operands | 1 round trip: 39 of 42 compiles waited, and now 5 |
| The first miss in each folder of a search path crossed FUSE, to fill the index | Giving Linux a folder's names fills the index too | About 10 requests for a compile |

The holders' 12 MiB cost them bytes: each job of a crowd that arrives slowly now takes that much from the servers. The ration keeps it to a fifth of a 10 Gbit/s link.
At first it covered files of any size, and the servers sent 4.5 copies of 64 MiB to 16 readers (`bench/files/pool.py`). Files of 8 MiB and more are now left out,
which gives 1.0 to 1.8 copies. As files of 4 MiB, the same bytes still take 5 to 6, where they took about 2.

## At the peak

`wick bench studio --duration 20s` ran on 1,012 nodes on a 32-core virtual machine, in turns with `ed28e76`. The new side also had `feae8a7`'s claims, and the tracing. No job or call failed.
The host was busy, so these runs do not establish the gain.

| Pair | Before: p50, p99 | Control | Seconds waited for the host | After | Control | Seconds waited |
| --- | --- | --- | --- | --- | --- | --- |
| The warm-up, whose first run was the machine's first | 99, 321 | 11, 86 | 2 | 75, 207 | 12, 56 | 7 |
| First | 181, 518 | 19, 167 | 5 | 413, 1,547 | 23, 210 | 120 |
| Second | 138, 420 | 16, 108 | 29 | 127, 359 | 15, 100 | 38 |
| Third | 85, 228 | 4, 38 | 14 | 64, 178 | 6, 42 | 16 |

In the last run a quarter of the jobs were cold. The slowest kinds at p50 were `unpack` (129), `link` (105) and `make` (89), and a cold `toolchain` took 144.
On the small cluster, the mix went from 56 and 51 to 45 and 43 at p50, and from 155 and 154 to 114 and 106 at p99.

## A second look

The same traces were read again once jobs had [habits](short-jobs-round-trips.md). Each gain is from single traces on the small cluster.

| The trace showed | Change | Its own gain |
| --- | --- | --- |
| A job that had printed was taken to have exited only once its last batch was committed, and its clock was checked after that | The check starts when its processes have gone | 1 round trip: `render` settles in 0.2 ms, from 1.6 |
| Entering the directory fetched a name that the prefetch had already asked for | A lookup waits for such a call | Up to 1 round trip |
| Finding the folder of a guessed output brought up to 185 KB of the trees beside it | It fetches only the path | Up to 1 round trip, and that reply |
| Clang's temporary name is random in its middle | Any short run of characters may differ | 1 round trip |

At the peak, on a quiet 32-core virtual machine, these together are within the noise. There the median job's 59 ms divide as follows.

| Until the start | In the command | Of that, more processor time than locally | Settling | The answer | The read |
| --- | --- | --- | --- | --- | --- |
| 6 | 38 | 12 | 4 | 4 | 3 |

The control's 8 ms are probably part of those 12. A call's median is 1.7 to 2 ms, and a commit's 4.4. The sandbox itself costs nothing: five installed programs took the same time inside one as outside.

## What remains

- Each open of a small file is a request, and so is its release: 60 to 150 of each for a compile, a link or an import. `unpack` makes six for each file.
- A linker that maps its new output faults in its zeros, 45 times.
- Operands are fetched only once the profile has come, which took 18 ms in one trace at the peak.
- The first job of a kind takes about 250 ms more than locally, and is given no program's pages.
- `python3 -m venv` makes 15,800 requests, of which 6,400 are lookups, mostly of names that it is making. CMake's configuring makes 2,000. Neither was improved.

## Wrong guesses

- **Couriers** start four threads and a dozen handshakes in a processor's first large fetch. With them off on every other processor, 4 to 10 MB took the same time, and 35 MB took 35 ms longer. They stay.
- **Taking all 35 MB from the holders** left a cold `toolchain` at 101 ms.
- **The price of a miss** in `ReadPatterns` was blamed for `query`. It was not changed.
