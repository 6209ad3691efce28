# Calls to a busy pool service lose their turn

**Found by** the independent check of the core and its clients.

**Symptom.** With 160 callers, one call in ten timed out, though each would have had its turn in half its timeout.

**Cause.** After a second's wait a call was told to try again, and went to the end of the line.

**Fix.** Calls wait in order of arrival. Each looks four times a second whether it or the port has been given up. At first only the head of the line did, and the independent check of this fix filled the node's memory for requests with abandoned calls.

**Cost.** Waiting calls keep their payloads in the node's memory, within the kernel's bound, as they do off the pool.

**Test.** `test_waiting_calls_keep_their_order` in `tests/system/test_pool_services.py`.
