# A machine that has been to a copy stops the real cluster

**Found by** the independent check of the project's records in release 0.3.0.

**Symptom.** If any server had been away since the visit, every call was refused until the machine was excused.

**Cause.** Servers knew only for how long they had all been running, and took any older point that they lacked for a loss.

**Fix.** Each group records [the breaks in its history](../copies-and-breaks.md), and only a point from within one stops everybody.

**Cost.** One key for each election, behind a gate.

**Test.** `test_it_stops_nobody_else_in_a_cluster_that_ran_meanwhile_and_has_restarted_since` in `tests/system/test_trial_copy.py`. `test_it_stops_nobody_else`, whose cluster was down during the visit, is still expected to fail.

The first test failed once on a loaded machine. Its visit began just after the start, when a group may still have been in its break, or have changed its leader. It now ends the break first. A stop after an
election during the visit counts as an expected failure, since an election is a break too.
