# A service waited for the handlers of its own lost attempt

**Found by** the independent check of the promises.

**Symptom.** Its processor was cut off from the run group's leader during a call. The job moved within 2 s, but no call was answered for 64 s.

**Cause.** That processor could not hear that its attempt was lost. Its handler hung in the mount, and it [kept saying so](moved-service-loses-acknowledged-state.md) to the locate group.

**Fix.** Renewals name their job, if its changes carry a fence. An attempt does not wait for an earlier one of the same job, which has been fenced by then.

**Option that lost.** The older one could say that it is finishing only while it has a lease on its attempt. But then an outage of the run group would let a live handler run beside its successor.

**Cost.** None.

**Test.** `tests/run/stuck_handlers_test.cc`.
