# After an outage a shared log had lines twice, or lost them

**Found by** the independent check of the mount and the independent check of clients' records.

**Symptom.** An unanswered save's lines were added again once another machine had appended. After a cut of minutes, a
line was neither in the log nor in its history.

**Cause.** The save was recognised only while it was the present version. And the whole draft was uploaded before a
merge, from a version that had been reclaimed.

**Fix.** A merge needs only the new lines. Each save of appends has a saver and a number. The directory keeps a record of each
saver's last save, and refuses a second with that number. A draft whose save was not answered keeps its saver to itself, and asks.

**Cost.** One more record is written with each save of a log, and stays for three days. A mount that is cut off for 36 hours
puts the unanswered lines into the history.

**Test.** `tests/system/test_mount_saves.py` for the doubled, identical and rotated lines, and `test_mount_logs.py` for random ones.
The long cut takes three minutes, and was checked by hand.

**Wrong guesses.** At first the log's bytes at that place were compared, which took the very same bytes from another machine for
this one's. Then the log's entry remembered its last 64 appenders. That forgot after a crowd of jobs, after a later draft on the
same mount, and when the log was rotated.
