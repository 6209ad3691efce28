# A retry that trusts its stamp succeeds without the lines that were dropped

**Found by** the review of the limits and known issues of release 0.3.0.

**Symptom.** An attempt appends to a declared log, leaves a stamp and fails. Its retry skips that step, appends other lines, and succeeds. Only its report says what the log may lack.

**Cause.** The lines are dropped but the stamp stays, and the mark on the log says neither which lines nor which stamp.

**Fix.** The mark records both, and a retry that [trusts one of those stamps](../trusting-stamps.md) fails unless it writes the same lines.

**Cost.** While a task has lines in a declared log, each of the first 150 or so other names that it changes costs a commit. Retries with declared outputs go without the shared index.

**Wrong guess.** The report told users to touch the log, which cleared nothing if the log was missing. It does now.

**Test.** `tests/system/test_retried_logs.py`.
