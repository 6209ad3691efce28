# A recovery in a half-upgraded cluster runs jobs again

**Found by** the independent check of the operator's tools.

**Symptom.** The command said that jobs were paused, but a leader of 0.3.0 ran one again. At the end of the upgrade, later jobs were paused instead.

**Cause.** Only the new release acts on an era's doubts, and the command did not ask what the heirs ran.

**Fix.** A recovery that may lose anything refuses an heir of the earlier release.

**Cost.** Such a server must be upgraded first.

**Test.** `Eras.AServerOfAnEarlierReleaseCannotInheritALoss` in `tests/replica/eras_test.cc`.
