# Two members whose states differ both go on

**Found by** reading the project's own known issues and limits.

**Symptom.** With the third member away, the leader served and erased from a state that might be the wrong one.

**Cause.** A member stopped only once most voters agreed against it.

**Fix.** A member that differs from a voter reads and changes nothing until most voters side with it, and `wick status` says so.

**Wrong guesses.** Halting both would keep the third from recovering, and so from deciding.

**Cost.** The group stalls until the third returns, or the operator recovers from one of the two. Digests are compared once a second, so it serves for
that long first.

**Test.** `Digests.TwoThatDifferWaitForTheThirdToDecide` and `TheOperatorCanChooseBetweenTwoThatDiffer` in `tests/replica`.
