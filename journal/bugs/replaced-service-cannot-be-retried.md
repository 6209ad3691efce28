# `wick retry` of a replaced service was refused its port

**Found by** reading the fix for [a replaced service that took its port back](replaced-pool-service-takes-its-port-back.md).

**Symptom.** The retry succeeded, but the program was refused the port and the job ended again.

**Cause.** A port's record refuses the jobs from which it was taken, and could not tell a start by hand from the pool's own.

**Fix.** A service counts its retries by hand, and registers with that count beside its job's number.

**Cost.** One more field in a job's record.

**Test.** `test_a_replaced_service_that_is_retried_by_hand_is_the_newest_instance` in `tests/system/test_gateway.py`.
