# A snapshot had half of a task's move

**Found by** an outside test of the ways to get data back.

**Symptom.** While a task ran `mv draft final` with `final` declared, a snapshot, export or backup had the file under neither name.

**Cause.** The old name goes at once, and the new one comes only when the task succeeds. A cut knew nothing of the record that joins them.

**Fix.** The command that begins a cut files a copy of each such file under its old name, and counts it in the directory's copy. A copy says from which cut on it holds, since a cut that 0.5.0 took has not counted it.

It stays open if the task has used the old name again, or removed its folder. The record does not have the new name, so the cut has no other place for the file.

**Cost.** Beginning a cut reads all unsettled moves.

**Test.** `MovedFiles.ASnapshotHasOneAtItsOldNameUntilItHasANewOne`, and two cases in `tests/system/test_snapshots.py`, of which one is expected to fail.
