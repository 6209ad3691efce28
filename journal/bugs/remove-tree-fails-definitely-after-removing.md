# `remove_tree` gave a definite error after it had removed a part of the tree

**Found by** the outside check of release 0.1.0.

**Symptom.** The error said that nothing had changed.

**Cause.** The error of one step was passed on.

**Fix.** Any error after the first change is `incomplete`.

**Cost.** None.

**Test.** `AnOperationOnATreeThatStopsPartwaySaysSo` in `tests/directory/rights_test.cc`.
