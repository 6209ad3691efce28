# Closing a locked file published a half-written file that was opened afterwards

**Found by** the independent check of the mount and jobs.

**Symptom.** A program closed its lock file, began to rewrite a frame and was killed. The name had the half.

**Cause.** Linux releases a `flock` after `close` has returned. The unlock then published whatever the process had open by
that time.

**Fix.** An unlock publishes only the drafts that were open when its request arrived. It also publishes those of the shell
that opened the lock file.

**Cost.** None.

**Test.** `tests/system/test_mount_lock_files.py`.
