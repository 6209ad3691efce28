# `retry --dependants` redoes frames that were made from others

**Found by** the independent check of jobs.

**Symptom.** While another input of a dependant was being redone, all of the dependant's frames ran again.

**Cause.** Every task with an unfinished prerequisite was taken to be stale, whatever had made that unfinished. The
model in the random test had the same rule.

**Fix.** The order's own frames are followed from job to job. They are found again from the stored order after a change
of leader.

**Cost.** None.

**Test.** `NeedlessStops.DependantsAreOnlyThoseMadeFromTheRetriedFrames`.
