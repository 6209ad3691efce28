# A server's memory is not shown to level off

**Found by** the outside check of release 0.1.0, in an hour's run.

**Symptom.** A server's resident memory rose by 4 to 8% between the thirds of an hour.

**Cause.** Probably caches that fill slowly. [The earlier searches](../server-memory.md) could not tell those from a leak. In the
simulator every block of memory can be traced, and thousands of sessions that each made, read and removed files, took a reservation and
ran a job left only three things behind. Each has a bound.

| Cache | For each such session | Bound |
| --- | --- | --- |
| Finished jobs, at the run service's leader | About 2 KB | 64 MiB |
| Keys that were found absent | 3 or 4 entries | That of the cache of keys |
| Verdicts on capabilities, at the holders of files | 2 entries | 32,768 for each group |

Reading the servers' tables found one with no bound, which grows only by administration: the pool keeps a record for each name that a
processor has ever had.

**Fix.** None was needed there. The simulator has neither RocksDB nor the real allocator, so a real run of many hours is still owed.

**Cost.** None.

**Test.** `tests/run/soak_test.cc` fails if a block is left for each session outside those caches. The rule `levels` of
`tests/promises` judges real servers, in a run of an hour or more.
