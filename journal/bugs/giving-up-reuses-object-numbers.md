# After giving up on servers, old capabilities open other people's objects

**Found by** the outside check of release 0.1.0.

**Symptom.** Two of three servers were lost while the third was behind. After `--give-up-on`, capabilities and logins
from the lost changes opened files and homes that were made later.

**Cause.** Files, directories, accounts and jobs are numbered by counters in their group's state, which had gone back.
So had the job queue's reign, from which fences are numbered, and the roster's version and its servers' numbers.

**Fix.** A leader that is elected while it or one of its voters has given up on a voter opens its term with a *skip* of
one to two billion. The group keeps the total, and each of those counters starts beyond it. The size is random, so a
second loss that takes the first skip with it repeats nothing either. A skip is a new field of the entry, so old logs
replay as before.

The first version jammed `wick user remove`, as the independent check of the operator's tools found. Removed accounts are
found by walking their numbers, and that walk went through the whole skip. It now shuts out the first thousand numbers,
which lost accounts may have had, and passes over the rest.

**Cost.** Job numbers have ten digits afterwards. The 40 bits of a number allow about 700 skips in a group.

**Test.** `tests/system/test_giving_up.py`.
