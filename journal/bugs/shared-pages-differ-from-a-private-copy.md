# A file whose pages jobs share differs from a private copy

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** A job's lock on a large file that had changed waited until another job's reader had closed it. It fails with `EIO` after 30 s. Opening
such a file for writing through `/proc/self/fd` gave `ETXTBSY`. Both need a processor with `CAP_SYS_ADMIN`.

**Cause.** A lock must show the new version through the descriptor that the job has, and those pages are every reader's. Linux also refuses
to mix opens that are passed through with others on one inode.

**Open.** No fix has been tried. A reader must keep its version, and Linux cannot move an open file to other pages.

**Test.** `test_a_lock_on_a_large_file_does_not_wait_for_a_reader` and `test_a_large_file_can_be_opened_again_for_writing` in
`tests/system/test_mount_known_issues.py`, which are expected to fail.
