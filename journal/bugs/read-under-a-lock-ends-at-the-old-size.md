# A read under a lock ends at the file's old size, and the next write undoes an update

**Found by** the last independent check of a record against the promises.

**Symptom.** On each of two mounts, threads locked a file each, read it and wrote after its end. 67 of 6,971 confirmed
lines were lost, with no fault and no error. Two readers with shared locks on one mount got short reads too.

**Cause.** Taking a lock refreshes the process's other open files, so two calls could each have Linux drop one file's
pages. The taker waited only for its own drop. The other could land while Linux was asking for the new size, and Linux
then kept the old one.

**Fix.** A lock is granted only once every drop that has begun for that file has ended. A drop no longer counts for a
version that came after it began.

That left [a drop that begins after the grant](unlock-cuts-anothers-read-short.md), whose fix has replaced this one.

**Cost.** A taker may wait for another's drop. The load that showed the bug then lost none of 19,100 lines.

**Test.** `test_each_reads_the_whole_of_the_file_that_it_has_locked` in tests/system/test_mount_lock_threads.py. It is
not staged, and lost 18 of 2,000 updates without the fix.
