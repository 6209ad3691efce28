# Unmapping an old view ended a newer exclusive lock

**Found by** the independent check of locks in release 0.3.0.

**Symptom.** Another machine got a lock that its holder still believed in.

**Cause.** Linux reports no close of a descriptor that only reads, so its lock ended at its release, and with it all of the process's locks on the file. A mapping puts the release off.

**Fix.** A release ends only the ranges that no other open of the process has taken.

**Cost.** Closing a reader no longer ends the locks that the process took through other descriptors, as POSIX would have it. They end with those.

**Test.** `tests/system/test_mount_lock_heirs.py`.
