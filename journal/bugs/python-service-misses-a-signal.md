# A Python service missed SIGTERM, so its kill timed out

**Found by** one failure of `test_new_callers_wait_while_a_stopping_one_finishes_a_long_call` on a loaded machine: "the job is being killed, but has not been seen to end yet".

**Cause.** The test kills the job just after its new instance's first answer, while that is still starting its 32 threads. A thread that changes its signal mask, as each does at its start, takes a signal that is pending for the process.
Python only notes it there, for the main thread. That slept in `serve` with no timeout, so the program's handler never ran, and the job waited out its 120 s of grace.
A program of that shape with no Wick in it, on two busy cores, lost 24 of 100 signals. The failed run left no log, so that it had this cause is inferred.

**Fix.** `serve` wakes ten times a second, as a connection's calls do.

**Option that lost.** Blocking signals in the other threads would pass the mask on to handlers' children, and would not cover the program's own threads.

**Test.** `test_a_signal_that_lands_on_another_thread_is_handled` in `tests/system/test_service_handlers.py`.
