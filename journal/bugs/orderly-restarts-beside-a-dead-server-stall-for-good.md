# Orderly restarts beside a dead server stalled the cluster for good

**Found by** the independent check of restarts in release 0.3.0.

**Symptom.** With one of three servers down, stopping and starting the other two left them waiting for the third. So did two quick restarts of one server of four. SIGKILL did no harm.

**Cause.** A server that stopped erased its baton, and then left it with a peer that had already ended. And a short run moved its log on before it had fetched its baton, which then no longer fitted.

**Fix.** A baton leaves memory only once a peer has it, and either end may die as it moves. Frames name the baton that is still sought. [The journal](../batons.md#every-order-of-stops-and-starts) has four more ways to lose it.

**Cost.** One more call at a stop, and up to 2 s for the last server to stop. Frames and batons have new fields, which earlier releases ignore.

**Test.** `tests/replica/restarts_test.cc`, `baton_model_test.cc`, and `tests/system/test_batons.py`.
