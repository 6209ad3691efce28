# A job's nested `mkdir` failed after any recovery

**Found by** the independent check of the fix for two restores.

**Symptom.** `mkdir -p a/b` in a job gave 125, for good, if `a` was placed in another group than its parent.

**Cause.** New directories no longer begin at generation 0 after a recovery. The reply minted the spare capabilities with the generation in the new directory's
claim, or 0 if that was in another group.

**Fix.** It asks for the new directory's own generation, and gives no spares if that fails.

**Cost.** After a recovery, such a `mkdir` takes one more call between servers.

**Test.** The job in `tests/system/random_recoveries.py`, which had only written one file.
