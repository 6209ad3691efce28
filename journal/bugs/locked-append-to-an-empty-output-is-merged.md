# Tasks that read an empty output under a lock file all appended to it

**Found by** the independent check of the fixes to declared outputs.

**Symptom.** Six tasks each counted the lines and appended the next number. All succeeded, and the file held six ones.

**Cause.** An open of an empty output for writing counts as a read, since Linux shows no real one. So that a shared log
would not fail for that, every append to an empty output was merged, even after a real read.

**Fix.** A real read is now told from a presumed one, and binds the task. A read through the appending descriptor itself
still cannot be seen, so [under a named lock its open counts](new-output-ignores-a-lock-file.md).

**Cost.** None.

**Test.** `test_so_it_does_if_they_read_an_empty_output_and_append` in `tests/system/test_output_races.py`. The test
after it covers `a+`.
