# A busy pool service never takes a large call

**Found by** the independent check of the core and its clients.

**Symptom.** With eight handlers computing, a call of 16 MiB was sent again and again for 30 s.

**Cause.** Its latest start was fixed before the payload was written, and reading that took longer than the lease.

**Fix.** A late handler keeps the request, and the gateway checks the call again and gives it a new time.

**Cost.** One more message when a handler is late.

**Test.** `test_a_payload_may_take_longer_to_read_than_a_lease_lasts` in `tests/system/test_pool_services.py`.
