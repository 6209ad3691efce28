# `ln log log.1; rm log` crashed the mount if the log was open for writing

**Found by** the independent check of the mount.

**Symptom.** SIGSEGV, and every unsaved file on that mount was lost. In some folders another file's record was erased instead.

**Cause.** A writer follows its file to the last name. If it had nothing unsaved, it took that name's whole entry before the move, which then looked for it under the new name and erased whatever came next.
The test of that step had only a writer with unsaved bytes.

**Fix.** It keeps its name until the move. So does a log's follower that takes the log's entry. Erasing an inode that is not on record now fails a check.

**Cost.** None.

**Test.** `test_so_does_a_writer_that_has_nothing_unsaved` in `tests/system/open_files.py`.
