# A replaced service with a login of its own was started again and again

**Found by** reading the fix for [a replaced service that took its port back](replaced-pool-service-takes-its-port-back.md).

**Symptom.** Such a service, as every one in C++ is, was refused its port at each start. The job went on for 100 starts, or for ever if
a start took 10 s.

**Cause.** Only the gateway marked an ending as replaced, and that program does not serve through it.

**Fix.** The library tells the gateway when its job is refused the port. It does not when it merely loses the port, since the newer
instance may be the same job's.

**Cost.** The program is started once more after it is replaced.

**Test.** `test_nor_does_one_that_has_a_login_of_its_own` in `tests/system/test_gateway.py`.
