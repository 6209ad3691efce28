# A second instance of a service aborted its processor

**Found by** the independent check of the operator's tools and clients.

**Symptom.** Two `--service` jobs with one key on one processor ended the node, with other users' jobs.

**Cause.** All of a processor's jobs serve on one kernel, which panicked at a second listener for a port.

**Fix.** The newest listener takes the port's requests, as in [Python](python-service-aborts-or-leaks.md).

**Cost.** None.

**Test.** `test_a_newer_instance_on_the_same_connection_takes_over` in `tests/system/test_service_handlers.py`.
