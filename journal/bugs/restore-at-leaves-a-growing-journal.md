# `restore --at` leaves a database's journal as it is

**Found by** an outside test of the ways to get data back. It is still open.

**Symptom.** SQLite's database goes back, and its `-wal` is left or missing. The command names the `-wal`, and exits with 1. The undo snapshot has the state before.

**Cause.** A version that only adds to the last takes its place in the history, so the journal has no version for that time.

**Two fixes were undone.** Both kept each version, and a quota counts each at its full length.

| Which files kept each version | What an outside test saw |
| --- | --- |
| All that were open for reading and writing at offsets | A file of 15 MB filled a quota of 200 MB |
| Only a `-wal` or `-journal` ([the patch](../restore-at-keeps-journals.patch)) | 400 commits of 1 KB counted as 497 MiB, against 27. Under a quota of 200 MB, commit 252 failed with "disk I/O error", and so did everybody's saves in that tree |

The second also let a file's name decide what is kept. Failed commits in plain use are worse than a restore that fails aloud.

With the patch undone, a database was restored to each of 73 times across checkpoints and closes. 51 restores were right, and the other 22 named the `-wal` and failed.

**Not tried.** Counting a prefix as nothing would take the client's word for it, unless the file servers checked it.
Keeping each growing file's sizes would restore it as a prefix. That is a record every 2 s for each log, or 86 million a day for 2,000 logs.

**Test.** In `tests/system/test_snapshots.py`, `test_a_database_goes_back_with_its_growing_journal` is expected to fail. The two cases before it check that the failure is loud, and the one after it that no prefixes are kept.
