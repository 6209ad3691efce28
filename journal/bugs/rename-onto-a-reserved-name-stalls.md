# A file that was renamed onto a reserved name failed after 30 s

**Found by** the independent check of the mount.

**Symptom.** One machine was making a file with `O_EXCL`. Another renamed its open file onto that name, and its `close` gave `ETIMEDOUT`.

**Cause.** Such a save is conditional on what the name had, so that it can keep others' later lines. The servers take a save that expects a free name for an exclusive one, unless it is a rewrite.
The mount took their refusal for a lost race, found the name free, and tried again.

**Fix.** It is a rewrite then, as any plain new file's save is.

**Cost.** None.

**Test.** `test_an_open_file_can_be_renamed_onto_a_name_that_another_machine_has_reserved` in `tests/system/open_files.py`.
