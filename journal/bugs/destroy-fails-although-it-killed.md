# `wick destroy` gave `unavailable` although it had killed the job

**Found by** the independent check of the core. 0.3.0 has it too.

**Symptom.** The queue's leader was stopped during the call, and the caller reached no other in time.

**Cause.** `destroy` commits twice: the kill, and then the forgetting. A leader that is handing over refuses the second with `not_here`, which tells the caller's kernel that the call has not run.

**Fix.** Once it has killed, any failure is an unknown outcome. The kernel then tries the next leader, as before.

**Elsewhere.** The queue's other changing calls commit their change and their reply as one entry, and tell processors only afterwards. `EndRemoved` commits many times, but `user remove` already calls its failure unknown.

**Cost.** None.

**Test.** `ADestroyThatGivesADefiniteErrorHasKilledNothing` in `tests/run/failover_test.cc`.
