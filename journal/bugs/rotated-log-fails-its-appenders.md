# Rotating a declared log failed the tasks that were appending to it

**Found by** the independent check of jobs.

**Symptom.** After `mv log log.1`, each running task that had done `>> log` failed with "does not exist any more". Release 0.1.0 kept the lines.

**Cause.** The outputs' step moved appends onto another version of the name, but not onto its absence.

**Fix.** The lines then start a new file, with an inode number of its own.

**Cost.** None.

**Test.** `test_lines_for_a_log_that_was_rotated_start_a_new_one` in `tests/system/test_output_races.py`.
