# Jobs see the processor as it was when its node started

**Found by** the outside check of release 0.1.0.

**Symptom.** Links that were switched, files that were replaced and shares that were mounted later did not show in jobs.

**Cause.** The jobs' root was built once, from bind mounts.

**Fix.** The launcher checks before each job whether anything that the root was made from has changed, and builds a new
one.

**Cost.** A `statx` for each item, shared by jobs that start together.

**Test.** `test_jobs_see_the_machine_as_it_is_when_they_start` in tests/system/test_sandbox.py.
