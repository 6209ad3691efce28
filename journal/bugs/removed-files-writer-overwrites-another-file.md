# The writer of a removed file overwrites one that it never opened

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** Another machine removed a slow render's `out.tmp`. A second render made a new one and renamed it to `final.exr`,
which the slow one's close then replaced.

**Cause.** A rename moved every inode at its source.

**Fix.** It moves only those of the file that the servers say they moved. The same mistake made `rmdir` count the drafts of a
folder that had left the name. See [drafts and names](../drafts-and-names.md).

**Cost.** None.

**Test.** `test_a_removed_files_writer_does_not_follow_its_names_next_file` and
`test_a_folder_is_empty_although_a_file_is_being_written_in_the_last_of_its_name` in `tests/system/open_files.py`, on a
workstation and in a job.
