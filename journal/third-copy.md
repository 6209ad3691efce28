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

Fullness is as `df` reports it. The first disk that this ran on had 252 GB, 33 used and 64 available, and by capacity less available it was 75% full.
