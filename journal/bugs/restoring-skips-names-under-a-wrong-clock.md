# `restore -r --within` skipped names under a wrong clock

**Found by** the independent check of the servers' core in release 0.3.0.

**Symptom.** With one server's clock an hour ahead, `--within 10m` brought back 16 of 24 names that had just been removed,
with status 0.

**Cause.** A version's age was the larger of two: by log time, which stands still while a group is down, and by wall clocks.

**Fix.** The reply has the age by log time too. What is recent by that one comes back, and is named if the wall clocks
disagree.

**Cost.** After an outage, `--within` also restores what was removed that long before it.

**Test.** `Restoring.ServersWhoseClocksAreAheadHideNoRecentRemoval`.
