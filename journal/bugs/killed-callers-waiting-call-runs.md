# A killed caller's waiting call still ran

**Found by** the independent check of jobs, as a lead.

**Symptom.** A process in a job died while its call waited for a handler. The job went on, and the call ran later.

**Cause.** The gateway did not watch the connection during a call.

**Fix.** It gives the call up once the connection has closed. One that has only finished sending still gets its answer.

**Cost.** Two more threads for each call. The call counts as in doubt, so its task is reported a second later.

**Test.** `test_nor_does_one_whose_caller_is_killed_while_its_job_goes_on` in `tests/system/test_gateway.py`.
