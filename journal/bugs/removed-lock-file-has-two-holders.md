# A taker could not tell that its lock file had been removed

**Found by** the independent check of the mount and jobs.

**Symptom.** After another machine had removed a lock file and made a new one, a waiter's `st_nlink` and `st_ino` still said
that the old one was current. Its close then put the old file back.

**Cause.** Taking a lock refreshed a file only if its name still led to it.

**Fix.** If the name no longer leads to it and the name's history shows its removal, the file loses its name on this mount
too. A rename leaves no such record, and must not be taken for a removal, since later writes would then vanish.

The independent check of that fix found three gaps. A file that was replaced, or removed and made again in one of a job's
batches, is now taken for removed too. So is an older file at a name that this mount removes. And a file with a second name
is not: its writes had begun to vanish.

**Cost.** One call, when a locked file's name has gone.

**Test.** `tests/system/test_mount_lock_files.py`.
