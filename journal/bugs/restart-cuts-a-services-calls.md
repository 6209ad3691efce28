# Restarting a processor cut its services' calls off

**Found by** the independent check of jobs, as a lead.

**Symptom.** After `wick node restart`, calls in progress ended as "outcome unknown".

**Cause.** A drain or a kill held new callers and let the others finish, but a stopping node killed at once.

**Fix.** It does the same first, for up to 3 s. Whoever stops a node waits only 5 s for it, so longer calls need a drain.

**Cost.** The stop takes that much longer while a call is in progress.

**Test.** `test_a_restart_of_its_processor_lets_calls_finish` in `tests/system/test_pool_services.py`.
