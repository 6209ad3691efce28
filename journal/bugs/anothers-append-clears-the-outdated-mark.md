# A retry succeeds without the lines that its failed attempt had appended

**Found by** reading the code, and then reproduced.

**Symptom.** A task appends to a declared output, touches a stamp and fails. Another task appends and succeeds. The retry sees the stamp, appends
nothing, and succeeds.

**Cause.** [The mark](retry-succeeds-with-the-old-output.md) that stops such a retry goes with the version that bears it, and the other task
has replaced that.

**Not fixed.** The mark does not say whose lines are missing. Keeping it through appends would leave it on every shared log for good, since tasks
that go on to succeed set it too. A mark for each task needs a new stored format, and would not cover a new job. Neither was built.

**Cost.** None.

**Test.** `tests/system/test_shared_outputs.py`, as an expected failure.
