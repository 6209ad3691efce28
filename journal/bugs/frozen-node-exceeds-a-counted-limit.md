# A frozen node's task ran on beside its unit's next holder

**Found by** the review of the limits and known issues of release 0.3.0.

**Symptom.** With a limit of 1 and a node stopped for 50 s, two tasks ran at once.

**Cause.** Only the node killed a task whose lease had run out.

**Fix.** The node gives the lease's end to the sandbox's keeper at each answered pulse, and the keeper kills the task then.

**Option that lost.** Withholding units until the death is confirmed would let a dead machine keep a licence for ever.

**What stays.** If the whole machine is paused, so is the task. It may run for a moment when the machine wakes.

**Cost.** One note to the keeper for each pulse and task that holds units.

**Test.** `tests/system/test_frozen_limits.py`.
