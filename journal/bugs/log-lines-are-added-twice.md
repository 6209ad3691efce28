# After an outage a shared log had lines twice, or lost them

**Found by** the independent check of the mount and the independent check of clients' records.

**Symptom.** An unanswered save's lines were added again once another machine had appended. After a cut of minutes, a
line was neither in the log nor in its history.

**Cause.** The save was recognised only while it was the present version. And the whole draft was uploaded before a
merge, from a version that had been reclaimed.

**Fix.** A merge needs only the new lines. A log's entry remembers the last save of each of its latest 64 appenders, and the
mount asks it. At first only the log's bytes at that place were compared, which took the very same bytes from another machine
for this one's, and so lost a line. That comparison is left for when the entry has forgotten: after 64 other mounts or jobs have
appended before this one is back, or after a later draft on the same mount has.

**Cost.** Up to 1.4 KB in the entry of a log. If the log has been replaced meanwhile, the draft fails and goes into the history.

**Test.** `tests/system/test_mount_saves.py` for the doubled and the identical lines. The long cut takes three minutes, and was checked by
hand.
