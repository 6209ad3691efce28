# A failed task has changed its declared outputs

**Found by** the independent check of jobs.

**Symptom.** The servers were lost for 35 s between the commit of a task's outputs and its answer. The task failed with
125, but the outputs were the new ones.

**Cause.** An unknown outcome of that commit counted as a failure. Also, a long log was saved only afterwards, and
failed the task if it could not be.

**Fix.** If that commit gets no answer, the task's outcome is unknown, as if it had been lost. To make that rare,
outputs that go in the job's last batch wait up to 10 minutes. Long logs are saved before the outputs change.

**Cost.** A task with a long log publishes its outputs one save later.

**Test.** tests/run/outputs_test.cc. No test covers the longer wait.
