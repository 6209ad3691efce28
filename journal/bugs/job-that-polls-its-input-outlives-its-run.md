# A job that polls its input outlives its `wick run`

**Found by** the outside check of release 0.1.0.

**Symptom.** A command that waited for input in `poll`, `select` or `epoll_wait` held its slot for ever after `wick run`
was killed.

**Cause.** Only a thread in `read` counted as waiting, since programs such as ffmpeg poll their input without needing
any.

**Fix.** Those calls count too, once the whole job has used almost no processor time for half a minute. The keeper
looks, because reading a job's memory may wait for the node's own mount. A program that tests its input without
blocking, and sleeps in between, cannot be told from one that needs none, and goes on.

**Cost.** A blocked reader is killed 5 s later than before.

**Test.** `BlockedReader.PollingCountsOnceTheJobHasBeenIdleForAWhile`.
