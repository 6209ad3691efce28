# Killing an idle SQLite connection failed another process's commit

**Found by** the independent check of the mount.

**Symptom.** With `synchronous=off` and writers being killed, up to one commit in twelve gave "disk I/O error". No acknowledged row was lost.

**Cause.** All the connections of a mount share the database's draft, and each had opened it for writing. So a death between another's
write and its unlock made that draft unfinished.

**Fix.** A close or a death says nothing while all that is unsaved comes from other processes that hold exclusive locks on the file. The
close used to save half of their commit as a pending version, too.

**Cost.** None.

**Test.** `test_killing_an_idle_connection_fails_no_commit_of_another` in `tests/system/test_mount_locks.py`, and the one after it.
