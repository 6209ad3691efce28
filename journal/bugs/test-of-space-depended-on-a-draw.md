# The test of space beside a stalled group depended on a random draw

**Found by** CI.

**Symptom.** Its set-up found no three servers to kill.

**Cause.** The test was wrong. It needs a file whose group and holders leave three servers that can stall another group,
and it took the first file that it saved. An unrelated change moved the simulator's random draws.

**Fix.** It saves files until one fits. Its seed, size and expectation are unchanged.

**Cost.** None.

**Test.** `tests/file/copies_test.cc`.
