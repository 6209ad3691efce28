# The documents disagreed in 22 places

**Found by** the independent list of promises.

**Symptom.** The README, the manual and the design gave different rules for closes, locks, a job's environment, revocation,
forgeries, bad disks and moves.

**Cause.** Most were places where the design was ahead of release 0.1.0. Some were limits that one page admitted and another
did not.

**Fix.** The first kind went with the code that 0.2.0 adds. The second are now in the README's known issues, to which its
promises point. Nobody has yet read every page against the code, and the guides do not all point to the known issues that
limit them.

**Cost.** None.

**Test.** `tests/system/test_manual.py` runs the examples and follows the links. No test reads the prose.
