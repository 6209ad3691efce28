# A second new lock file has two holders

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** Two machines each made two lock files, and locked and unlocked the first. Both then got an exclusive lock on the
second.

**Cause.** The unlock had published the second file, which took the rival's inode number. The lock used the number that its mount
had made up.

**Fix.** Every first save notes whether it went to another machine's file, and a lock then takes the stored number. That replaces
the special case for appenders.

**Cost.** None.

**Test.** `test_a_new_file_that_an_unlock_has_published_is_locked_as_the_stored_one` in `tests/system/open_files.py`, on a
workstation and in a job.
