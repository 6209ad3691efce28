# A group that is founded again numbers below its earlier life

**Found by** the independent check of the fix that founds lost groups again.

**Symptom.** After two earlier recoveries, such a group's files were not reinstated, files were erased under its new links, and jobs failed on old
fences.

**Cause.** It began with one skip, where its earlier life had had several. Debts and the salvage need a total that only rises. Jobs' epochs did not
follow the total at all.

**Fix.** The era records a first skip that is a third above the most that any surviving group has skipped, plus eight skips. Epochs move ahead with
the total.

**Cost.** The 40 bits bear about ten recoveries that lose whole groups. The bound fails for a group that had skipped many times more often than all
the survivors.

**Test.** `tests/system/test_lost_groups.py`.
