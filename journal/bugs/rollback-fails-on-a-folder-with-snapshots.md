# A rollback failed for good on a folder with snapshots

**Found by** an outside test of rollbacks.

**Symptom.** A folder that had been made since, and had snapshots, failed every run. If it had taken an old name, it stayed as `.wick-aside-*`.

**Cause.** Such a folder cannot be removed.

**Fix.** It is emptied, named, and given a visible name if its own is needed. Removing its snapshots could not be undone. Filling it in place of the old folder would show that one's files to its guests.

**Cost.** One more listing for each folder that is removed.

**Test.** `RemakingCases.ARollbackEmptiesAFolderThatHasSnapshotsAndSucceeds`.
