# A retry succeeds without the lines that its failed attempt had appended

**Found by** reading the code, and then reproduced.

**Symptom.** A task appends to a declared output, touches a stamp and fails. Another task appends and succeeds. The retry sees the stamp, appends
nothing, and succeeds.

**Cause.** [The mark](retry-succeeds-with-the-old-output.md) that stops such a retry goes with the version that bears it, and the other task
has replaced that.

**Fix.** The mark is a record on the name, which says whose it is, and others' appends leave it. [What an attempt leaves](../what-an-attempt-leaves.md) has the design.

**Test.** `tests/system/test_lost_attempts.py`.
