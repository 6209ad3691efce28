# A machine that joined again kept its old `retention`

**Found by** the independent check of the operator's tools.

**Symptom.** A retired server joined again after the cluster's `retention` had been raised. It erased history early in
the groups that it led.

**Cause.** `join` took every value that differed from the default for the operator's own, though an earlier `join` had
written it.

**Fix.** A joining server takes all four of the cluster's settings, and says which it replaced. They stay only if
another server runs from the same folder, since they are then a member's.

**Cost.** A server cannot be given values of its own before it joins. Servers whose files are later edited apart still
disagree in silence.

**Test.** `test_a_machine_that_joins_again_drops_its_earlier_settings` in `test_joining.py`.
