# `wick put` failed another machine's truncating writer

**Found by** the independent review of changed tests and promises.

**Symptom.** A program opened a file with `O_TRUNC`, wrote and synced. Another machine ran `wick put` to that name. The program's `close` gave `ESTALE`, where release 0.3.0 saved its version.

**Cause.** A synced draft now replaces only versions of its own file, and `put` made a new file, as a rename onto the name does. For the same reason, a lock on the file kept nobody out after a `put`.

**Fix.** `put` saves as a `Rewrite`, so the name keeps its serial.

**Cost.** A new inode number no longer shows that `put` has saved a file.

**Test.** `tests/system/test_put_beside_writers.py`.
