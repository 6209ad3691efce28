# Synced writes vanish after a rotation

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** One machine renamed a file that another had open, and a new file was then renamed to its name on the writer's
machine. `write`, `fsync` and `close` succeeded, and the bytes were nowhere.

**Cause.** A rename or removal unlinked every inode that hung at the name, whichever file it stood for. A draft with no name is
rightly saved nowhere.

**Fix.** `NamedFile` asks the servers which file has the name, makes the change conditional on that, and unlinks only that file. A
job's shortcuts leave a name with an open writer to it. See [drafts and names](../drafts-and-names.md).

**Cost.** One lookup in each rename or removal of a name that has an open writer. In a job such a change waits for its commit.

**Test.** `test_a_rotated_logs_lines_are_kept_when_its_successor_is_replaced_or_removed` and
`test_a_rotated_files_edit_is_refused_and_kept` in `tests/system/open_files.py`, on a workstation and in a job.
