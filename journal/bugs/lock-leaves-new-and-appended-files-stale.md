# A lock did not refresh a file that was new, or open for appending

**Found by** the independent check of the mount.

**Symptom.** A `SELECT` on a second machine erased rows that SQLite had committed in WAL mode, in 6 of 31 races. Two machines that had
both made a counter, or had it open with `a+`, lost updates under a lock on another file.

**Cause.** Each machine had made `NAME-wal` with a number of its own, and only the locked file's race was settled. The loser recovered
from its empty log and removed the winner's. And the openers of logs were not among the processes whose files a lock refreshes.

**Fix.** A lock first gives the taker's new files their stored numbers, if they have nothing unsaved and were not made with `O_TRUNC` or
`O_EXCL`. It refreshes the taker's logs too.

**Cost.** Such an empty file is published at the lock. Each lock makes a cached lookup for each of the taker's logs.

**Test.** `test_a_lock_refreshes_*` in `tests/system/test_mount_locks.py`.
