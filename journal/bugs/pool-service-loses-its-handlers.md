# A service on the pool lost a thread to each handler that raised `SystemExit`

**Found by** the independent check of the operator's tools and clients.

**Symptom.** After 32 such calls it answered nobody, and still showed as running.

**Cause.** The handlers' loop caught only `Exception`.

**Fix.** It catches `BaseException`, as the service off the pool does.

**Cost.** None.

**Test.** `test_a_service_outlives_handlers_that_exit` in `tests/system/test_wrangling.py`.
