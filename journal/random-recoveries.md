# Recoveries in random order

**Problem.** Three bugs of 0.3.0 each needed a certain order of an operator's commands, and every test of recovery staged just one order.

**The test.** `tests/system/random_recoveries.py` deals 17 steps from a shuffled deck, on three or eight servers. It makes files, a job and a user after each, and knows only three rules: no
capability opens a second object, what was ended stays ended unless a recovery reported the loss, and the usual commands work after a recovery. It drives the real programs, since
the simulator has no rekey and could not run an earlier release. A seed fixes the steps, but not where the servers place things.

Run against 0.3.0 with `WICK_BUILD`, ten of the first twelve seeds failed:

| Bug | Seeds |
| --- | --- |
| Groups that are added again after a restore repeat capabilities | 5, 6, 7, 9, 10 |
| An earlier rekey's file brings the leaked secret back | 1, 3, 8 |
| After a recovery that lost a whole group, servers cannot be expelled | 11, 12 |

**What failed.** The first deck had two of each step, and no restore was possible until a backup had been dealt. It found the last two bugs, but not the first, in 16 seeds. The
operator now begins with a backup, and restores and adds groups three times.

With those bugs fixed, it found no other in 15 seeds. A sixteenth lost every copy of the roster, which `wick recover` refuses, so the operator now spares one.
