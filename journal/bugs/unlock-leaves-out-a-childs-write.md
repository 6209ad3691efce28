# An unlock left out what a child had written and closed

**Found by** the independent check of the mount.

**Symptom.** Two machines added to a counter in turn with `flock lock sh -c`, and lost updates if an idle program had it open for writing.

**Cause.** The child's close was not the last, so the file stayed pending, and an unlock counted the holder's children only for a log.

**Fix.** When a writer closes a file that has other writable handles, the mount notes which exclusive holders it descends from. Their unlocks
publish the file, unless it has been written since.

**Cost.** Such a close looks up its ancestors in `/proc` while any exclusive lock is held.

**Test.** `test_an_unlock_publishes_what_a_child_has_closed_although_another_has_it_open` in `tests/system/test_mount_locks.py`.
