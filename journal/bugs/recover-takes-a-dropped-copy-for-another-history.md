# `wick recover` takes a dropped copy for another history

**Found by** `test_an_added_group_is_named_and_founded_again` in `tests/system/test_lost_groups.py`, once, on a loaded machine.

**Symptom.** The command refused, since "s6 and s6 have different histories".

**Cause.** The server had left that group, and dropped its copy, between the survey and the comparison.

**Fix.** If a source's log has become shorter, the group is planned again from what it holds now.

**Cost.** None.

**Test.** Only that one, which does not stage the race.
