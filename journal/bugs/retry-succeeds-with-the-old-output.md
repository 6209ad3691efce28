# A retried `make` succeeded with the old version of its declared output

**Found by** the independent check of the clients.

**Symptom.** A rule wrote the output and touched a stamp, and a later step failed. The retry skipped the rule, and the job
succeeded.

**Cause.** The failed attempt's output was dropped, but its stamp was not, and the old output satisfied the check.

**Partly fixed.** A retry that has not written an output fails if the history has an unfinished version that is newer, and was
left since the job was submitted. At first any counted, so an earlier job's failed good retries. An attempt whose processor died leaves none, and a new job is not checked, since it may rightly leave the output alone. Holding back all
that follows an output would lose a task's checkpoints. Failing every retry that writes no output would fail a `make` that had
nothing to do.

**Cost.** One call for each output that a retry has not written.

**Test.** `tests/system/test_shared_outputs.py`, with an expected failure for a lost processor.
