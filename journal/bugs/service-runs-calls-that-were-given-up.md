# A service ran calls that were given up, kept calls after a move, and cut off its last replies

**Found by** the independent check of the clients.

**Symptom.** An overloaded service spent its time on calls whose callers had gone. A call that waited for a handler stayed at
the old instance after a move. A program that ended once `serve` returned left its last callers with an unknown outcome.

**Cause.** The kernel counts a call as started when the server loop takes it, but the call then waited for one of 32
handlers, where nothing looked at it again. `serve` waited for handlers, not for their replies.

**Fix.** A call that gets its turn asks the kernel whether it is still awaited. The wait for a turn ends when the instance
does, and the call is sent on. `serve` returns only once long replies have been acknowledged or their callers have been
silent for 5 s, and 300 ms after the last short one, which nobody acknowledges.

**Cost.** `serve` returns up to 300 ms later. The port is released first, so a successor does not wait.

**Test.** `tests/system/test_service_handlers.py`.
