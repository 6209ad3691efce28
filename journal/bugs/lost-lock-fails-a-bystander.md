# One program's lost lock ended another program's log

**Found by** the independent check of the mount and jobs.

**Symptom.** After a cut of 4 s, a program with no lock got `EIO` from its log for good.

**Cause.** Every change carries all the mount's locks, and a refusal counted against the change, whoever had made it.

**Fix.** On such a refusal the mount fences the holders, and sends the change again unless it is one of theirs.

**Cost.** None.

**Test.** `tests/system/test_mount_lock_files.py`.
