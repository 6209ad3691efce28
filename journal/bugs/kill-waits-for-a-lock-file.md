# A kill does not end a task whose outputs wait for a lock

**Found by** the independent check of [the fix that takes the lock again](output-appears-under-anothers-lock-file.md).

**Symptom.** `wick kill` blocked for as long as another held the lock file. If that came free, the task published its
outputs long after the kill.

**Cause.** Once a task's outputs have passed their checks a kill is ignored, since naming them cannot be called back.
The wait for locks comes after that point.

**Fix.** Such a kill now fails the wait, and the outputs go into the history. A time limit and `wick signal` are for the
command, which has exited by then.

**Cost.** None.

**Test.** `test_a_kill_ends_that_wait` and the next in tests/system/test_output_lock_files.py.

**Wrong guesses.** The first fix left out the older wait for `flock` and `fcntl` locks. The last check of a record
against the promises showed that.
