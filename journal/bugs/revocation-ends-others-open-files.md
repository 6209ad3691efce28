# A revocation ended the open files and present folders of those who could still reach them

**Found by** the project's own list of known issues.

**Symptom.** After `wick user renew`, an administrator's shell in that user's folder got `EACCES`, and a draft there went into the history.

**Cause.** An inode kept the capability with which it was found.

**Fix.** A call that is refused for its folder's capability looks the folders up again from the mount's root, and is repeated if the same directory now has another. That takes no authority which the mount lacks.

**Wrong guesses.** The first fix missed the lookups under a lock, and declared outputs, as the independent check of it found. SQLite then failed, and so did tasks that had only their end to come.
It also missed [pending versions](revocation-ends-pending-versions.md).

**Cost.** A refused call costs one lookup for each folder above it.

**Test.** `test_open_files_outlast_a_revocation_by_a_name_in_reach` and `test_so_does_the_present_folder`, in `tests/system/open_files.py`.
