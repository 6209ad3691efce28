# A third copy

**The problem.** With two copies, one bad sector that nobody has read and one dead disk lose a file. At 90 TB that may happen in one
year of four. Five servers bore two losses in their names, and not in their bytes. No count can know of unread damage, so only
another copy ends this.

## Who makes it

| Option | Why not |
| --- | --- |
| The writer, before it returns | Every save waits for the slowest of three, and three servers with one down cannot save |
| The writer, afterwards | A short command has gone by then, and files that exist have no writer |
| The leader, from a stored list of what is owed | A key put and erased for each file, and a migration for the old ones |
| **The leader, from the end of the catalogue** | Chosen. Files are numbered as they are made, so a number in memory is the list |

The totals for each set of holders say whether any pair is left, and only then are all records swept. 3,000 small files got
their third copies in under 300 commits, idle ticks included.

## Sharing

The first version sent each edit's third copy whole: eight edits of one chunk in a 16 MiB file took 37 MB, where 6.3 are needed.
Three things ended that. A record names its base. The leader follows bases back to one that has a third holder, since the direct base is often
only milliseconds older. And a server fetches a chunk for only one blob at a time, so that the others can borrow it.

Old files have no base, but versions share their pair. So a pair always gets the same third, by the sum of its ids among the
candidates. That is even on five servers, and within 11% on four. It also keeps the totals to one line for each pair, where the
emptiest server would give up to 220 lines on twelve servers, and 19,600 on fifty.

## Giving way

A wrong first plan had the twelve leaders each drop copies while a disk was too full. Room comes back only after an audit and a
compaction, so on a large disk they would have dropped nearly all before seeing any. The full server now drives it: erase, compact,
measure, and ask for only what is still in excess. Any of the three copies can go, so a small disk does not depend on being the third.

A copy cannot be erased until its receipt has expired, which takes 30 s, as long as a save's timeout. A third copy's receipt goes
straight to a leader, so it is stamped to last 5 s.

A test with full disks found that a blank disk was given more copies while it was still fetching its own, and six
files no longer fitted. Third copies were blamed first, but evening out did it too. So a server takes neither kind until its audit has fetched what it can, and leaves room for the rest.

Fullness is as `df` reports it. The first disk that this ran on had 252 GB, 33 used and 64 available, and by capacity less available it was 75% full.

## What it costs a save

One writer on five servers that share a disk and a badly overloaded machine, in turns with the last release, three runs each. Times are in ms.

| Size | p50 before | p50 now | p99 before | p99 now |
| --- | --- | --- | --- | --- |
| 4 KiB, 1,500 saves | 2.3, 2.2, 2.4 | 2.3, 2.0, 2.3 | 10.4, 7.3, 7.1 | 9.9, 9.2, 10.2 |
| 1 MiB, 150 saves | 11.9, 11.3, 10.3 | 13.2, 9.9, 11.4 | 31, 23, 19 | 37, 29, 21 |
| 32 MiB, 8 saves | 199, 197, 175 | 204, 159, 165 | 231, 241, 251 | 291, 199, 205 |

The median is unchanged. The p99 of small and middling saves is up to 3 and 6 ms higher, probably for those that meet each second's burst of copies.
The last third copy came at most 1.2 s after the last save. A writer that saturates the disks was not measured, and must lose up to a third
while the copies keep pace.

When two servers of twelve were destroyed together under load, none of 2,382 files was lost.

**Not built.** A tree of scratch data cannot yet opt for two copies. The mark must be inherited by every way of making a directory, and come off a file
that is renamed out, whose record may be in another group. Without the second, moving a finished frame into place would leave it weaker in silence.
