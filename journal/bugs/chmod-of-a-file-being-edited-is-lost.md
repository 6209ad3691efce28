# A `chmod` of a file that is being edited is lost

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** Other machines saw the old mode, and it came back everywhere if the editor was killed.

**Cause.** Attributes went only to the draft.

**Fix.** A mode also goes to the saved version, and so does a time unless the writer sets it. `cp -p` sets the time before its
close, and if it were killed then, the old bytes would look up to date.

**Cost.** One commit, if the mode differs from the stored one.

**Test.** `test_a_mode_and_a_time_are_set_whatever_becomes_of_an_edit` in `tests/system/open_files.py`, on a workstation and in a
job.
