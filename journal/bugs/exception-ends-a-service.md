# An exception in a C++ handler ended the whole service

**Found by** a reading of the manual, which said so.

**Symptom.** The program aborted, and all calls in progress ended as unknown.

**Cause.** Nothing caught it before the top of the thread, or of the helper that ran offloaded work.

**Fix.** The call fails with `handler_failed`, as in Python. `Loop::offload` passes an exception on to its caller.

**Cost.** None.

**Test.** `tests/locate/generated_service_test.cc`.
