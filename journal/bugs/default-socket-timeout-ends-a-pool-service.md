# A default timeout for sockets ends a pool service

**Found by** the independent check of the core and its clients.

**Symptom.** After `socket.setdefaulttimeout`, a service on the pool died again and again, and a job's slow calls had unknown outcomes.

**Cause.** The gateway's sockets took the program's default, and a timeout passed for a closed gateway.

**Fix.** They have no timeout.

**Cost.** None.

**Test.** `test_a_default_timeout_for_sockets_does_not_end_it` in `tests/system/test_pool_services.py`.
