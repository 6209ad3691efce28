# Tasks that committed to a declared database in WAL mode lost rows

**Found by** the independent check of jobs.

**Symptom.** Two tasks inserted into one declared SQLite database, and both succeeded. One's rows were gone, or the database was corrupt.

**Cause.** A task that ends without a checkpoint has changed only `NAME-wal`. Another that checkpoints changes only `NAME`. Neither's condition saw the
other, so a log came to lie beside a database for which it was not written.

**Fix.** The first write to a declared write-ahead log gives its open database a draft, as an edit does. So every task that commits replaces the version
that it began from, and the later one fails.

**Cost.** A new version of the database for such a task, which shares the old one's chunks.

**Test.** `test_a_write_ahead_log_is_not_left_beside_anothers_database` in `tests/system/test_output_races.py`.
