# `cp` is told that an invisible output exists

**Found by** the review of the limits and known issues of release 0.3.0.

**Symptom.** While a task ran that had made a new output with `mv`, others' `cp` and `mv` to that name failed.

**Cause.** They create exclusively whenever they find no file, and the name was reserved.

**Fix.** One that would have overwritten a file goes on without that condition.

**Cost.** None.

**Test.** `test_others_can_still_replace_it` in `tests/system/test_output_races.py`
