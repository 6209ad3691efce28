# After the run group was lost, a moved input never got its name back

**Found by** the independent check of the operator's tools.

**Symptom.** A task had moved a file onto its declared output when a recovery lost the run group. The file was then only in the history, and `fsck` was clean.

**Cause.** The name comes back when the attempt is fenced, and the run group fences only attempts that it knows.

**Fix.** After such a loss, each name group asks the run group about the attempts that have moved files, and fences those that it does not know. It goes on
asking, since such an attempt may still be running.

**Cost.** One short scan every 10 s in each group of a cluster that has had such a loss.

**Test.** `ForgottenMover`, in `tests/system/test_lost_groups.py`.
