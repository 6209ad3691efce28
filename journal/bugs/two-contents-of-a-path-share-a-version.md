# Two contents of a path had one version

**Found by** the independent check of names in release 0.3.0.

**Symptom.** A job wrote `live/edl` and `next/edl`. After `next` was renamed to `live`, a save that was conditional on the old file replaced the new one.

**Cause.** All the entries of one command shared a version, and a job's batch can span directories.

**Fix.** Entries of one command get different versions if they have the same name. Two entries can come to one path only if they do, since renaming an entry gives it a
new version. The gate is `versions_by_name`. Entries that 0.3.0 has stored keep their versions until they next change.

**Cost.** A batch that writes one name in 1,000 directories puts its group's ticks 40 ms ahead of the clock, on which nothing depends.

**Test.** `Batches.APathHasAnotherVersionOnceItsDirectoryIsReplacedByOneOfTheSameBatch`.
