# `wick put` failed another machine's truncating writer

**Found by** the independent review of changed tests and promises.

**Symptom.** A program opened a file with `O_TRUNC`, wrote and synced. Another machine ran `wick put` to that name. The program's `close` gave `ESTALE`, where release 0.3.0 saved its version.

**Cause.** A synced draft now replaces only versions of its own file, and `put` made a new file, as a rename onto the name does. For the same reason, a lock on the file kept nobody out after a `put`.

**Fix.** None yet. `put` was made to save as a `Rewrite`, which keeps the serial. That cured both, and was undone. A lock brings every open version of its file on that mount up to date,
so one SQLite query then returned 68 rows of the old database and 8,977 of the new. A loud failure is better. A new attempt must first refresh only the taker's versions.

**Test.** `tests/system/test_put_beside_writers.py` has the expected failure, and the reader that the attempt broke.
