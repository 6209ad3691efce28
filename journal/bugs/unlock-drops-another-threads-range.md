# One thread's unlock takes away another thread's range lock

**Found by** the last independent check of a record against the promises.

**Symptom.** Threads on two mounts locked different records of one file. 105 of 3,163 confirmed updates were lost, and
one lock call in ten gave `EIO`.

**Cause.** A process's threads are one owner. An unlock worked out what the owner would keep, published the file, and
then cut the owner back to that. So it dropped whatever another thread had been granted meanwhile. A failed lock call
did the same.

**Fix.** Both now change only the range that their call names.

**Cost.** None.

**Test.** `test_an_unlock_leaves_another_threads_range_locked` in tests/system/test_mount_lock_threads.py.
