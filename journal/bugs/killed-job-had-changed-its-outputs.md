# A job was reported as killed, though it had changed its outputs

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** A processor died between committing a task's outputs and reporting it. After `wick kill`, `wait` gave 137, which says that the old outputs stand.

**Cause.** The result looked at the task's state before its ending.

**Fix.** A killed task whose last attempt was lost has an unknown outcome.

**Cost.** None.

**Test.** `UnheardEndings.AKillDoesNotMakeALostTasksOutcomeKnown`.
