# A job's call outlasts its timeout

**Found by** the independent check of jobs.

**Symptom.** With 64 calls in progress, another blocked for as long as they did, and then ran.

**Cause.** The gateway left further connections in the socket's queue, and began a call's time only when it read it.

**Fix.** It accepts every connection at once. A call waits for its turn and for memory only until its deadline, and the
257th is refused.

**Cost.** A job can have only 256 calls in progress.

**Test.** `test_gateway.Gateway.test_a_call_behind_many_others_keeps_to_its_timeout`.
