# A truncation is undone when an idle opener is killed

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** The old bytes came back after `truncate` had returned.

**Cause.** The truncation waited in the draft that it shared with the opener, whose death made that unfinished.

**Fix.** As for [an open log](truncating-an-open-log-erases-later-lines.md). The `truncate` command uses a descriptor, so its release also publishes a lone `ftruncate` if others have the file open.

**Cost.** None.

**Test.** `test_a_truncation_outlives_whoever_has_the_file_open` in `tests/system/open_files.py`, on a workstation and in a job.
