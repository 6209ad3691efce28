# An import passes over a hard link whose first name lies behind a link

**Found by** the independent check of the fixes to import.

**Symptom.** The file is reported and not restored, and the status is 1. Release 0.1.0 restored it, by writing through
the link. `wick export` writes no hard links.

**Cause.** Only a hash is kept of what lies behind a link, so the hard link has no bytes.

**Open.** No fix has been tried.

**Cost.** None.

**Test.** `test_a_hard_link_whose_first_name_is_behind_a_link_is_restored` in `tests/system/test_backup.py`, which is
expected to fail.
