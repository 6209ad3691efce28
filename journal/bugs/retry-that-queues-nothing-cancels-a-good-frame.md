# A retry that queues nothing succeeds, and cancels a good frame

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** After `--max-failures` or a failed dependency, `wick retry` said "retrying 1 task". Nothing ran, and a frame that had succeeded was now cancelled.

**Cause.** The tasks were counted and queued before the rule of dependencies cancelled them again.

**Fix.** A retry passes over a task whose dependency has failed, and changes no task if the job would still have too many failures.

**Cost.** A killed job must be retried after its failed dependency, and no longer before. The model of steering had the same mistake, and now follows the manual.

**Test.** `tests/run/retries_test.cc`
