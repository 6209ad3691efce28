# A drained service was `unavailable` while it finished a long call

**Found by** the review of the limits and known issues of release 0.3.0.

**Symptom.** New callers failed after 3.5 s, whatever their timeout.

**Cause.** It gave its port up at once so as not to hold up a successor, but on the pool none starts before it has ended.

**Fix.** It keeps the port and answers `busy` until its command has ended. A caller's patience with a missing service counts from the last such answer.

**Wrong guess.** Keeping it only until the calls had ended was not enough. An independent check showed the same with a slow SIGTERM handler.

**Cost.** Callers of a killed service wait as long before they fail.

**Test.** `test_new_callers_wait_while_a_stopping_one_finishes_a_long_call` in `tests/system/test_pool_services.py`.
