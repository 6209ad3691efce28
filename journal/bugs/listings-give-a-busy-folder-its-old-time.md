# Listings give a busy folder its old time

**Found by** the independent check of the clients in release 0.3.0.

**Symptom.** `wick ls` and Python called a folder 100 days old just after a file had been saved in it.

**Cause.** A directory keeps its own time, and they showed the one in its parent's entry.

**Fix.** `ls -l`, `ls --json` and Python's `lookup` and `list` ask each directory, as `wick stat` and the mount do.

**Cost.** One call for each directory that is listed, 32 at a time. If the group of one of them is down, the listing waits 3 s, and gives that
time as `?`, `null` or `None`. At first it failed, which an independent check of the fix found to take nearly every folder of folders.

**Test.** `test_listings_and_lookups_give_the_time_that_a_mount_gives` in `tests/system/test_folder_times.py`.
