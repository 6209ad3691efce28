# A job that polls its input outlives its `wick run`

**Found by** the outside check of release 0.1.0.

**Symptom.** A command that waited for input in `poll`, `select` or `epoll_wait` held its slot for ever after `wick run`
was killed.

**Cause.** Only a thread in `read` counted as waiting, since programs such as ffmpeg poll their input without needing
any.

**Fix.** Those calls count too, once the whole job has used almost no processor time for half a minute. The keeper
looks, because reading a job's memory may wait for the node's own mount. A program that tests its input without
blocking is never found in that call, so a helper traces the calls of such an idle job.

**Still open** for a job that keeps busy between its tests. It does just what an encoder does that looks for a key press, and
killing that would break the promise that a job goes on.

**Cost.** A blocked reader is killed 5 s later than before. Tracing interrupts an idle job's call about once a minute, as a pause does,
but only once its `wick run` has gone.

**Test.** `BlockedReader.PollingCountsOnceTheJobHasBeenIdleForAWhile`, and `tests/system/test_orphaned_jobs.py`, with an expected
failure for a busy job.

**Wrong guesses.** Offering one byte, to see if it is taken, would let the job act on input that nobody sent. Ending the input would make a
part of it pass for the whole.
