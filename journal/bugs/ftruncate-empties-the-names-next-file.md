# `ftruncate` empties the file that has taken the name

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** After another machine had renamed an open file and made a new one, an `ftruncate` of the old one emptied the new.

**Cause.** Every truncated draft replaced whatever its name had.

**Fix.** Only a truncation by path does, until it is first published. Any other is conditional on the file's inode number. It is
refused and kept in the history, or appended if it is a log that has only grown. See [drafts and names](../drafts-and-names.md).

**Cost.** A writer that has synced gets `ESTALE` at its next save if another machine has put another file at its name. It used to
replace that file.

**Test.** `test_a_writer_does_not_replace_the_file_that_has_taken_its_name` and
`test_standard_error_goes_on_after_the_lines_of_its_successor` in `tests/system/open_files.py`, on a workstation and in a job.
