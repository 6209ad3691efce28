# After an outage a shared log had lines twice, or lost them

**Found by** the independent check of the mount and the independent check of clients' records.

**Symptom.** An unanswered save's lines were added again once another machine had appended. After a cut of minutes, a
line was neither in the log nor in its history.

**Cause.** The save was recognised only while it was the present version. And the whole draft was uploaded before a
merge, from a version that had been reclaimed.

**Fix.** The log's bytes at that place are compared, and a merge needs only the new lines. The very same bytes from
another machine at that place are taken for this one's.

**Cost.** If the log has been replaced meanwhile, the draft fails and goes into the history.

**Test.** `tests/system/test_mount_saves.py` for the doubled lines. The long cut takes three minutes, and was checked by
hand.
