# A rush stopped tasks that held nothing which it needed

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** To free one old task's memory, `rush --preempt` also stopped five younger tasks.

**Cause.** Candidates that still fitted were spared only in a search for a GPU.

**Fix.** They are spared in every search.

**Cost.** None.

**Test.** `NeedlessStops.ARushThatLacksMemoryStopsOnlyItsHolder`.
