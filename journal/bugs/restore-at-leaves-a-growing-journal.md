# `restore --at` left a database's journal as it was

**Found by** an outside test of the ways to get data back.

**Symptom.** SQLite's database went back, and its `-wal` was left or missing, with status 1.

**Cause.** A version that only added to the last took its place in the history, so the journal had no version for that time.

**Fix.** A file that is open for reading and writing at offsets keeps each version, as it did already once it was overwritten in place. A plain log is still left and named.

Keeping each log's sizes would restore those too, as a prefix. That is a record every 2 s for each log, or 86 million a day for 2,000 logs, so it was not built.

**Cost.** Up to one chunk of history for each save of such a file.

**Test.** `test_a_database_goes_back_with_its_growing_journal` in `tests/system/test_snapshots.py`.
