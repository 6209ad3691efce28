# A forked child's exit stopped a service on the pool

**Found by** the independent check of release 0.3.0.

**Symptom.** Once a child of `os.fork` had ended, every call gave `unavailable`, while the job showed as running.

**Cause.** The child ran the service's exit hook, which shut down the socket that it shares with its parent. A child that was forked in a handler would likewise have answered its parent's call.

**Fix.** Only the process that opened a connection to the gateway sends on it or shuts it down.

**Cost.** None.

**Test.** `tests/system/test_pool_services.py`.
