# A script that had read the old output removed the new one

**Found by** reading the project's known issues.

**Symptom.** After a stamp, `t=$(cat list)` got the old version. `rm list`, with or without a new save, then undid the task's output with status 0.

**Cause.** [Only overwrites were checked](update-after-a-stamp-undoes-an-output.md).

**Fix.** The removal gets `EIO` too, once. That does not use up the refusal of the overwrite, since scripts ignore the errors of `rm`.

**Open.** No one rule covers the rest. Holding a task's later changes back with its outputs would, but [that deadlocks and loses checkpoints](../outputs-and-locks.md). Refusing whoever has found the output missing would fail each script that polls for it.

**Cost.** None for others.

**Test.** `test_nor_by_removing_it` in `tests/system/test_output_turns.py`.
