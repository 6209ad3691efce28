# Another machine read the old version after `close` had returned

**Symptom.** A program changed the header of a large file that it had begun to read, and closed it. An `flock` also outlived its `close`.

**Cause.** Each of Linux's reads ahead keeps the open file, so RELEASE is queued only when the last has been answered. The barrier took it to be
queued by the time that `close` returned.

**Fix.** A writer's FLUSH waits for the file's reads. A mapping and a read-only descriptor end with no FLUSH, so the barrier itself also waits for the reads
of drafts and of locked files. Turning asynchronous reads off would have done too, but leaves one read in flight for each reader.

**Cost.** A writer's `close` takes as long as its read-ahead.

**Test.** `tests/system/test_closes_and_read_ahead.py`.
