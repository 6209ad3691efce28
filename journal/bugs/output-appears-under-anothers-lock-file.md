# A task's output appeared while a workstation held its lock file

**Found by** the independent check of the mount.

**Symptom.** A task updated a declared output under a lock file, and let go. A workstation took the lock and read the old version. The task ended
with status 0, and the workstation's save erased its update.

**Cause.** The output appears long after the unlock, and the other program's save has no condition.

**Fix.** A task that looked at an output and changed it under a lock file reserves that name while its outputs are checked and named, as it takes a
`flock` again. It waits 30 s for each holder, and 10 minutes in all, and then fails. If the output was missing it goes on instead, since frames that are rendered only if they
are missing, under a lock on a GPU, would otherwise all fail.

**Cost.** Two commits for each such lock, and the wait. Another's attempt to take the lock fails for that moment.

**Test.** `test_an_output_waits_for_the_locks_next_holder` in `tests/system/test_output_lock_files.py`, and the two after it.

**Wrong guesses.** The first fix kept its other locks while it waited, and so deadlocked with programs that take them in another order, as the
independent check of jobs showed. Now it gives all back and starts again.

**Ended** by [the rule for outputs and locks](../outputs-and-locks.md), which replaced that fix. A name is a lock if another takes it too.
`tests/system/test_output_brackets.py` tries each kind of lock.
