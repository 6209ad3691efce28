# A pool service that was replaced takes its port back

**Found by** the independent check of jobs.

**Symptom.** After a service was started elsewhere with the same key, the pool started the old program again, which
ended the new instance.

**Cause.** The ending did not say that the port had been taken, so it looked like a service that had ended by itself.

**Fix.** The gateway marks the ending, and the job ends as killed, with the reason. The servers do not record which job
holds a port. So the old job is still started again if its processor is lost before it reports.

**Cost.** None.

**Test.** `test_gateway.Gateway.test_a_service_that_was_replaced_is_not_started_again`. What is still open has an
expected failure beside it.
