# A new file that was renamed over another has two lock holders

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** One machine locked the new file, and another the old one, which it still found at the name.

**Cause.** A lock did not publish a draft that had been renamed over an entry. Nor did a rename publish a file that had been
locked.

**Fix.** Both do.

**Cost.** One commit.

**Test.** `test_a_file_that_is_renamed_over_another_is_locked_at_its_new_name` in `tests/system/open_files.py`, on a workstation
and in a job.
