# `put` wrapped a time beyond 2262

**Found by** the independent review of release 0.1.0.

**Symptom.** 2300 came back as 1715.

**Cause.** Nanoseconds overflowed.

**Fix.** `put` and `import` share one conversion, which keeps the nearest time that fits.

**Cost.** None.

**Test.** `tests/system/test_walks.py`.
