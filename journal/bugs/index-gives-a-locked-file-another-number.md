# A job's `stat` and `fstat` disagree on a locked file

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** A job and a workstation both created a file. The job locked it, and the workstation renamed it. In the job, `stat` of the new name
then gave another inode number than `fstat`.

**Cause.** The job's mount takes the winner's file, but keeps the number that it had made up. It hides only the old name from the shared index,
which has the stored number.

**Fix.** The job's page in the index marks the stored number, so the library leaves that file to the mount under any name.

**Test.** `test_a_locked_file_that_is_renamed_keeps_one_inode_number` in `tests/system/test_hard_links.py`.
