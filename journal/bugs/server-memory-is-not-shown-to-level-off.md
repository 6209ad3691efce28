# A server's memory is not shown to level off

**Found by** the outside check of release 0.1.0, in an hour's run.

**Symptom.** A server's resident memory rose by 4 to 8% between the thirds of an hour.

**Cause.** Three tables kept entries for files and names that had gone. Each had a bound, but one that takes many hours or days to reach, so
[the earlier searches](../server-memory.md) took them for caches that were filling. Heap profiles of real servers under a steady churn showed them.

| Table | What stayed | Old bound | Now |
| --- | --- | --- | --- |
| The cache of keys | Keys that were once looked for in vain, such as a hold on each reclaimed file | 128 MiB | At most 16,384 more absent keys than present ones |
| Verdicts on capabilities | Those of reclaimed files, of which no notice comes | 32,768 for each group | Past 1,024, those unused for 10 minutes go |
| A leader's record of who has cached which name | Names that never change again | A million for each group, or 20,000 for each node | A node whose record doubles after its first hour starts afresh |

Finished jobs at the run service's leader also grow, but only until there are 4,096. The pool keeps a record for each name that a
processor has ever had, which grows only by administration.

**Fix.** As in the table. The load was the same before and after, on three servers with no faults. Each second it had 50 saves, 10 bare files, 6 trees
that were moved, sealed and removed, 7 locked appends through mounts, 7 commands and 5 jobs. These are the servers' mean figures for each ten minutes.

| | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Keys, before | 15,800 | 32,400 | 47,500 | | |
| Keys, after | 16,200 | 31,800 | 36,500 | 36,800 | 36,900 |
| Verdicts, before | 12,900 | 40,300 | 67,300 | | |
| Verdicts, after | 13,200 | 29,100 | 29,900 | 26,700 | 27,700 |
| Heap in MiB, before | 56.9 | 63.8 | 69.7 | | |
| Heap in MiB, after | 57.0 | 63.1 | 65.0 | 65.1 | 66.8 |
| Anonymous resident MiB, before | 74.2 | 86.2 | 92.6 | | |
| Anonymous resident MiB, after | 73.8 | 84.8 | 87.2 | 89.1 | 91.4 |

**Still open.** In the profiles of the second half, the only table that still grew by over half a MiB was the leader's record, by about 2. The run
ended before that is first cut back, and it explains only part of the resident growth. So a real run of many hours is still owed.

**Cost.** In a group where a node has many verdicts, its first read of a file that it has not used for 10 minutes takes one more round trip.
A node that keeps asking for new names empties that group's cache about every two hours. Neither has been measured on the studio's load.

**Test.** `Churn.*` in `tests/run/soak_test.cc` has one for each table, and `Soak` there fails if any other block is left for each session. The
rule `levels` of `tests/promises` judges real servers, in a run of an hour or more.

**Not tried.** Having a leader recall single old names. It would spare the cache, but adds a case to the rules that keep names fresh.
