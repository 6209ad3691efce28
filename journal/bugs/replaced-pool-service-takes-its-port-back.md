# A pool service that was replaced took its port back

**Found by** the independent checks of jobs and of clients.

**Symptom.** After a service was started elsewhere with the same key, the pool started the old program again, which
ended the new instance. With a login of its own, the two took turns for ever.

**Cause.** The servers did not record which job held a port, so each new start of the old job counted as the newest
instance.

**Fix.** A port's record has its job, and the last 256 jobs from which it was taken. Those are refused. The gateway
knows its job, and a program with its own login has it from `WICK_SERVICE_JOB`. The gateway also marks the ending, so
that the job ends as killed.

**Cost.** Two more fields in a port's record.

**Test.** The three tests of replaced services in tests/system/test_gateway.py.

**Wrong guesses.** Marking the ending was the first fix. It missed a processor that is lost before it reports, and
programs that do not use the gateway.
