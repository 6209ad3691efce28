# A stale lock file holds a finished task for ever

**Found by** the review of the limits and known issues of release 0.3.0.

**Symptom.** A holder looked at a task's output and died. The task waited for that lock until it was killed.

**Cause.** The wait had a bound only for a task that had read an old version.

**Fix.** One holder of a name may keep it for 30 s plus ten times the task's own run. The task then fails, with its outputs in the history. `flock` and `fcntl` locks end with their holders, and need no bound.

**Cost.** A short frame fails if the next one keeps a lock file far longer and somebody has looked at the output.

**Test.** `tests/system/test_output_turns.py`
