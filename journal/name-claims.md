# Writing in a directory that others use

## The problem

The studio's `make` job [waited 63 round trips](build-tools.md), most of them for its own files. Its directory is changed by
several machines, so it could not be claimed, and each file cost a pending version, its naming and a lookup. Everyday
programs outside the benchmark were worse, even in quiet directories: `git commit` waited about 700 round trips.

Round trips below were counted from a timeline of each job's requests, with a round trip of 10 ms and no loss. Times at
1 ms and 2% loss are from an 8-core VM whose host was busy, so that the same run varied by a fifth. Trust the counts.

## Single names, or the whole directory

Both were built, and each was switched off in turn. These are 20 `make` jobs at 150 a minute on 16 processors, where jobs
often meet in a directory, at a round trip of 10 ms.

| A job in a hot directory claims | Overhead at p50, ms | Worst |
| --- | --- | --- |
| Nothing, as before | 716 | 819 |
| The directory, at its second new name | 737 | 1,169 |
| Each name, in the background from its `create` | 444 | 533 |
| Both (chosen) | 429 | 744 |

The directory's claim alone is worth nothing once jobs meet, since it is refused for 2 s after a recall. It was kept beside the
names because a job that has the directory to itself then waits for nothing more: not for absent names such as `a.c.gch`,
nor for `mkstemp`. That costs the worst case above, so the choice is close.

A claim on a name could not be a reservation. A reservation makes others' conditional creates fail, so a second machine's
appends would have spun until the first had published. It is exclusive like a directory's claim instead, and a recall always ends it.

## Everyday programs

Round trips that a warm job waited for, reads included, before its exit. The first column is from a separate run.

| Program | Before | Single names | Earlier claims, and fewer ends of the batch | In the end |
| --- | --- | --- | --- | --- |
| `git commit`, which sets times in 154 directories | 700 | 704 | 51 | 57 |
| `rm -r` of 144 files in 12 directories | 290 | 246 | 46 | 36 |
| `cmake`, then `make` | 110 | 56 | 25 | 13 |
| `git clone` | 65 | 52 | 61 | 45 |
| `echo >> log`, ten times | 44 | 43 | 8 | 7 |
| `gzip -r` | 35 | 29 | 9 | 8 |
| `sed -i` in two directories | 27 | 30 | 9 | 7 |
| `sqlite3`, three inserts | 50 | 59 | 76 | 55 |

The last column includes gains on the side of reading. The third has these changes, which were not timed apart:

- A quiet directory is claimed at the first change, if the job has changed another already.
- After four of a directory's subdirectories, the rest are claimed together. That is nearly all of `git commit`'s gain.
- A queued file that is appended to is copied, and the copy takes its place. Before, each append waited for a commit.
- One batch may empty a directory and remove it. A link to a queued file is a second draft.

## Other changes

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Tell caches of a directory's claim while it is being committed | The claim takes 2 round trips, from 3 | Yes |
| A claim on a name sets the directory's time, so `stat` need not recall it | Ninja's `stat` of its output directory took 1.9 ms, from 9.6 | Yes |
| Send a job's first file after 1 ms, while the program ends | `python` settles in 1 round trip, from 3. `gcc` gains nothing, since it ends at once | Yes |
| Tell the holders of all of a batch's files, not only the first | Reading `unpack`'s 80 files took 22 ms, from 28 | Yes |
| One call to each holder for a batch's small files | `unpack` settled in 21.7 and 21.6 ms, against 26.0 and 25.0 | Yes |
| Release in the background the reservation of an open file that is renamed or removed | `link`: 233 ms against 242, at 10 ms. That is within the noise | Yes, since it is one line |
| Send all of a batch's small files to the same two holders | 21.7 and 20.7 ms, against 21.7 and 21.6 | No |
| Upload small files after 5 ms, not 50 | Settling fell from 24.5 to 16.6 ms, but running rose from 44 to 67 | No |
| Claim `a.so` as soon as `a.so.tmp1` is created | None for lld, which renames its file while it is open | No |
| [`wick run` looks at its operands through the mount before it exits](builds-look-first.patch), so that Ninja's one thread need not wait | 4.85 s against 4.68 for a build of ccache hits | No |

## In all

Overheads at p50 in ms, at 1 ms and 2% loss, from two runs of each version in turn. Each run had 15 jobs of each kind on 30
processors. The later version also has other work, on reading above all.

| Kind | Before | After |
| --- | --- | --- |
| `make` | 157, 132 | 104, 94 |
| `unpack` | 119, 105 | 115, 97 |
| `link` | 106, 91 | 104, 91 |
| `gcc` | 39, 40 | 44, 36 |

Only `make` gained beyond the noise. A warm Ninja build of ccache hits took 5.1 s against 5.8, and one with GCC took 11.0 s in
both, against about 7 locally.

## What failed

- **A claim stalled its directory for a whole lease.** At 1,012 nodes, 3 claims of 1,000 jobs took over 300 ms. Another job's
  lookup waited for the claim's notices while it held Linux's lock on the directory, and its mount needed that lock to
  acknowledge them. A reader that never pauses met that 20 times of 20, for 340 ms. Now only the claimant waits, and the reader's
  longest wait was 11 to 30 ms. The first fix left the holders on record, which cost every last batch a round trip.
- **Claims on names first made Ninja slower,** 4.9 s against 4.5. Ninja and ccache `stat` the output directory for each job, and
  each `stat` recalled every other job's names.
- **A lookup must not be answered from a draft whose batch is on its way,** since the batch ends the claim. And the node's cache
  keeps the result of its own changes, where other jobs read it without a recall. So a claim cannot outlive a change to its name.
- **The first file was sent while its rename waited for the new name's claim,** which cost `gfortran` 5 round trips. Guessing at
  temporary names missed `m.mod0`. The rename now holds the batch back.

Two wrong answers were found by reading the code, and then reproduced in `claims_test`:

- **A job that discarded a directory's grant heard of no later change there,** though Linux still kept its names. The servers had
  taken a claimant off the list of those to tell. It now stays on the list.
- **Two exclusive creates could both succeed,** if a pending version was saved just after a reservation's recalls. A name that has a
  pending version can no longer be reserved.

## What remains

- **`make`** waits 14 round trips, and 3 after its exit. Eight are to read its hot directory before it claims it: the time twice, two pages of the
  listing, and absent names. Leasing a small hot directory whole to a few holders would spare most. It was not built.
- **A lone output** takes 2 round trips for its claim, less the time of writing it, 1 for the clock's check and 2 for the commit.
  The check could travel with the change if servers compared the sender's clock with their own. That was not built.
- **Ninja** still waits for five calls for each job, 15 ms in all, of which 5 are the `unlink` and 4.6 the first read of the
  dependency file.
- **`venv`** waits only 0.13 s for the servers. The rest is its 14,500 requests through FUSE: at least a lookup, a create, a
  write and a flush for each file. `unpack` likewise spends 30 ms in about 520 requests.
- **SQLite** waits 3 to 4 round trips for each `fsync`, and `git clone` 6 for each link from a directory that it has not claimed.
