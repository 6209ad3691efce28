# A lock that nobody else wanted was lost in an outage

**Found by** the independent check of the mount and jobs.

**Symptom.** An idle holder was fenced because another program's `mkdir` had timed out.

**Cause.** A change with an unknown outcome may yet take effect, so it must be fenced before the lock goes to another. That
was done at once.

**Fix.** It is done only once the holder has given up a part, and somebody is about to be given a lock on that file.

**Cost.** None.

**Test.** `tests/system/test_mount_lock_files.py` and `tests/directory/locks_test.cc`.

**Wrong guesses.** The first fix did it whenever anybody asked. So a `flock -n` that would have been refused, or a lock on
another range, still fenced a holder that was answering.
