# The memory meter shifted a job's `MSG_PEEK`

**Found by** the independent check of jobs.

**Symptom.** With `--memory` and no cgroup, a peek missed a socket's first message while several with descriptors waited there. 0.3.0 did not do that.

**Cause.** To count the `memfd`s in a socket, the keeper peeked at its messages, which took a peek offset for some microseconds. That offset belongs to the socket, so the job's own peek met it.

**Fix.** The keeper leaves sockets alone, as in 0.3.0. A wrong answer to an ordinary program is worse than memory that goes uncounted.

**Options that lost.** Without an offset only the first message shows. Stopping the job meanwhile is seen by its `waitpid` and interrupts its calls.
Peeking only at a queue that stood still was the first design: an independent check hid 800 MiB in a growing one, and a job can peek at a still one too.

**Cost.** Without a cgroup, [a `memfd` that waits in a socket](memfd-in-a-socket-escapes-the-limit.md) is not counted. That bug is open again, and its three tests are expected to fail.

**Test.** `test_a_peek_always_gives_the_first_message` in `tests/system/test_memory_meter.py`.
