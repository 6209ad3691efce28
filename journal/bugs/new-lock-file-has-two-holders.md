# A lock file that two machines created by appending had two holders

**Found by** the independent check of the mount and jobs.

**Symptom.** `exec 9>>lock; flock 9` gave two jobs the lock, 8 times of 8.

**Cause.** Locks belong to a file's stored number. The appender that lost the race to create the file was merged into the
winner's, but kept the number that it had made up.

**Fix.** Before it locks, such a file takes the number of the file that has the name.

**Cost.** One lookup, after a lost race.

**Test.** `tests/system/test_mount_lock_files.py`.
