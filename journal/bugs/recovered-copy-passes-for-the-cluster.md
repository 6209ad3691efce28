# A copy that was recovered passes for the real cluster

**Found by** the independent check of the project's records in release 0.3.0.

**Symptom.** A client that lost sight of the real servers took old names from a trial copy on which `wick recover` had been run.

**Cause.** An era forgave every point of an earlier one.

**Fix.** It forgives only [those made before it began](../copies-and-breaks.md).

**Cost.** A machine that used given-up servers over 10 s after the recovery is refused until it is excused, or the recovery is given again.

**Test.** `ACopyThatWasRecoveredDoesNotPassForTheClusterThatHasGoneOn` in `tests/locate/copies_test.cc`.
