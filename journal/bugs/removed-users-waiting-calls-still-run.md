# A removed user's waiting calls still ran at a service

**Found by** the independent check of the operator's tools.

**Symptom.** Calls that were waiting for one of a service's 32 handlers started after `wick user remove` had returned,
and got their replies.

**Cause.** The caller's pass was checked only before the wait. The capability and a job's attempt were checked after it
too.

**Fix.** `start_by`, which both kinds of service call after the wait, now checks the pass.

**Cost.** One more look at a cached verdict for each call.

**Test.** `test_nor_does_one_whose_user_is_removed_meanwhile` in `tests/system/test_service_handlers.py`.
