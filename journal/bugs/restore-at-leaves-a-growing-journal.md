# `restore --at` left a database's journal as it was

**Found by** an outside test of the ways to get data back.

**Symptom.** SQLite's database went back, and its `-wal` was left or missing, with status 1.

**Cause.** A version that only added to the last took its place in the history, so the journal had no version for that time.

**Fix.** A `-wal` or `-journal` keeps each version, as it did already once it was overwritten in place. A plain log is still left and named.

The first fix did so for every file that was open for reading and writing. But a quota counts each version at its full length, so an outside test saw a file of 15 MB fill a quota of 200 MB. Counting a prefix as nothing would take the client's word for it.

Keeping each log's sizes would restore those too, as a prefix. That is a record every 2 s for each log, or 86 million a day for 2,000 logs, so it was not built.

**Cost.** Up to one chunk of history for each save of a journal. A quota counts each at its length, as it does after the first checkpoint: 551 MiB for a new database's first 300 commits of 3 KB, against 24 MiB.

**Test.** `test_a_database_goes_back_with_its_growing_journal` and the case after it, in `tests/system/test_snapshots.py`.
