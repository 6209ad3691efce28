# A removal leaves another machine's newer file

**Found by** the independent check of the mount in release 0.3.0.

**Symptom.** `rm f` succeeded and left `f`, if this machine had an unsaved new `f` and another had saved one since. So did `mv`.

**Cause.** The mount took it that the servers lack the name of a draft that was never saved.

**Fix.** `NamedFile` asks them.

**Cost.** One lookup.

**Test.** `test_a_name_goes_although_another_machine_has_made_it_since_it_was_opened` in `tests/system/open_files.py`, on a
workstation and in a job.
