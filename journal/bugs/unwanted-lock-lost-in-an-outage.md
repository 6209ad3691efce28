# A lock that nobody else wanted was lost in an outage

**Found by** the independent check of the mount and jobs.

**Symptom.** An idle holder was fenced because another program's `mkdir` had timed out.

**Cause.** A change with an unknown outcome may yet take effect, so it must be fenced before the lock goes to another. That
was done at once.

**Fix.** It is done only when another owner or machine asks for the lock, or the holder has given up part of it and asks
again.

**Cost.** None.

**Test.** `tests/system/test_mount_lock_files.py`.
