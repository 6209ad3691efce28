# Renaming an edit of an empty file removes another machine's save

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** The edit took the new name, and what the other machine had saved in the file lost its name.

**Cause.** The mount took the entry for the empty file that `mktemp` had made, without looking.

**Fix.** An edit moves alone only if the entry still has the bytes that it began from, and the removal is conditional on that.

**Cost.** None.

**Test.** `test_renaming_an_edit_of_an_empty_file_keeps_anothers_save` in `tests/system/open_files.py`, on a workstation and in a
job.
