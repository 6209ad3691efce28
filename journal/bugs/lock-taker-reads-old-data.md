# The next taker of a lock read old data through a descriptor that it already had

**Found by** the independent check of the mount and jobs.

**Symptom.** Seven locked additions gave 4, with two workers on one mount.

**Cause.** Open files were refreshed once for each grant from the servers, for whichever process came first. A second open
version of the locked file was not refreshed at all.

**Fix.** Every lock refreshes the files that its taker, or the lock file's opener, has open for writing, and every open
version of the locked file. Another file that is open only for reading keeps its bytes, as the design has it: refreshing it
would change a scene under a render that merely locks a cache. The guide had claimed otherwise.

**Cost.** A cached lookup for each such file, at each lock.

**Test.** `tests/system/test_mount_lock_files.py`.
