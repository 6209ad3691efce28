# An attempt that was given up still calls services

**Found by** the independent check of jobs.

**Symptom.** A frozen or cut-off processor came back after the retry had succeeded, and the old attempt's call then ran
at the service, after the retry's.

**Cause.** Fences were raised only in the name groups. A call to a user's service showed only the user's pass.

**Fix.** The call carries the attempt's epoch. The service asks the run service whether it is running, on arrival and
again after waiting for a handler, and relies on a yes for 1 s. The run service waits that lease out before it records a
loss, or an ending with a call in doubt. A gateway asks in the same way before it takes a port, or a stale instance of a
service would replace its successor.

**Cost.** One more round trip for each calling attempt, at most twice a second. Jobs' calls wait while the run group has
no leader. An ending with a call in doubt, or a loss just after a change of leader, is reported up to 1 s later.

**Test.** `ServiceCalls.*` in tests/run/service_calls_test.cc.
