# A revocation ended files that were only mapped, or had been closed once

**Found by** the independent check of a renewal that revoked whole trees.

**Symptom.** After `wick user renew`, another login's file in that root failed with `EACCES` if any copy of its descriptor had been closed. One that was only mapped
got no name, and `munmap` has no error to give.

**Cause.** Both are pending versions. Once one is 2 s old, or has been asked about, the mount looks its name up before the next save, in case the servers have named it. That lookup used the
capability with which the version had been saved, and was outside the loop that [follows a revocation](revocation-ends-others-open-files.md).

**Fix.** It follows revocations too.

**Cost.** None.

**Test.** `test_so_do_files_that_are_only_mapped_or_have_been_closed_once` in `tests/system/open_files.py`, and `test_and_a_file_that_it_still_has_open` in
`tests/system/test_renewed_logins.py`, which was expected to fail.
