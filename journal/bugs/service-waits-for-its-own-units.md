# A service waits 40 s for its lost attempt's units

**Found by** the independent review of the tests and the manual, which had made it an exception to promise 5.

**Symptom.** A service that `--uses` a limit with no units to spare starts again only 40 s after its processor is lost.

**Cause.** A processor that is only cut off runs its tasks for 30 s more, so the queue withholds their units. Handing them to the next attempt at once could exceed the limit.

**Open.** A lease of about 2 s on a service's units would keep both promises. But every election or outage that outlasts it would then kill such services, and processors of 0.3.0 know only the long lease. It has not been tried.

**Test.** `OneThatHoldsALimitsLastUnitIsSoonBack` in `tests/run/beside_services_test.cc` is expected to fail.
