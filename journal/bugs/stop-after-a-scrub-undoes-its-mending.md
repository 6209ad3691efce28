# A stop just after a scrub undid its mending

**Found by** the independent check of the disks in release 0.3.0.

**Symptom.** `wick server scrub && wick down`, and then a disk swap, lost files.

**Cause.** The second version that shared a damaged chunk was mended by a line in the index alone, which was flushed up to 2 s
later.

**Fix.** Mending ends only once the lines that have replaced others are flushed.

**Cost.** One flush for each batch of versions that are mended.

**Test.** `ColdCopies.AStopJustAfterAScrubKeepsItsMending`.
