# A service on the pool ran a call that had been given up

**Found by** the independent check of the operator's tools.

**Symptom.** With all handlers busy, a call timed out, and its handler started up to 1 s later. A service off the pool
dropped it.

**Cause.** The processor did not ask whether the call was still awaited once a handler was free.

**Fix.** It asks.

**Cost.** None.

**Test.** `test_a_call_given_up_while_it_waits_for_a_jobs_handler_never_runs` in `tests/system/test_gateway.py`.
