# A file whose pages jobs share differs from a private copy

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** A job's lock on a large file that had changed waited until another job's reader had closed it. It fails with `EIO` after 30 s. Opening
such a file for writing through `/proc/self/fd` gave `ETXTBSY`. Both need a processor with `CAP_SYS_ADMIN`.

**Cause.** A lock must show the new version through the descriptor that the job has, and those pages are every reader's. Linux also refuses
to mix opens that are passed through with others on one inode.

**Fix.** [Shared pages were deleted](../profiles-and-shared-pages.md#why-shared-pages-were-deleted), once they had also shown a job's mapping
another user's bytes.

**Test.** `tests/system/test_large_files_in_jobs.py`.
