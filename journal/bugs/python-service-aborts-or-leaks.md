# A Python service aborted, leaked its threads' state, and started children that ignored signals

**Found by** the independent check of the clients.

**Symptom.** A second instance on one connection aborted the process, and so did an exception from a file whose name is not
UTF-8. Whatever handlers kept in `threading.local` was never freed. `timeout 1 sleep 20` in a handler took 20 s.

**Cause.** The kernel panicked at a second listener for a port. pybind11's `what` is `noexcept` but converts the file's name.
Nothing deleted a pool thread's Python state. Pool threads block all signals, and children inherit that.

**Fix.** The newest listener of a port takes its requests, while an older one answers those that it has. Python describes the
exception. A thread deletes its state as it ends. A handler runs with the signal mask of the thread that called `serve`. A
C++ handler still runs with signals blocked, as its header says, since the library cannot know the program's mask.

**Cost.** Two system calls for each Python handler.

**Test.** `tests/system/test_service_handlers.py`.
