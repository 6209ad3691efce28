# A taker could not tell that its lock file had been removed

**Found by** the independent check of the mount and jobs.

**Symptom.** After another machine had removed a lock file and made a new one, a waiter's `st_nlink` and `st_ino` still said
that the old one was current. Its close then put the old file back.

**Cause.** Taking a lock refreshed a file only if its name still led to it.

**Fix.** If the name no longer leads to it, the file has a link count of 0 and stops standing for that name. What is written
to it later is treated as after any change elsewhere: an append is added at the name, and an edit gets `ESTALE` and goes into
the history.

**Cost.** A file that was only renamed elsewhere also shows a link count of 0 once it is locked.

**Test.** `tests/system/test_mount_lock_files.py`.

**Wrong guesses.** The first two fixes asked the name's history whether the file had been removed, and then dropped later
writes, as a local disk does. The independent check of those fixes showed that the history cannot tell: a job's batch records
a removal and a new file as a replacement, and a rename as a removal. So locked writes to a rotated log vanished.
