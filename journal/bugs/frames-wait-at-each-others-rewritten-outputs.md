# Frames that listed each other's rewritten outputs at length waited 30 s and failed

**Found by** the independent check of jobs.

**Symptom.** `ls -l` under the lock worked at the first render, and failed at the second.

**Cause.** Only a name with no old version had [a preview](listing-under-a-lock-lacks-outputs.md), so each `stat` waited for a task that needed the lock.

**Tried and undone.** A rewritten name got a preview too. An independent check showed that `mv` and `rm` then no longer waited, and took the old version. Linux sends those by name,
so the preview never hears of them.

**Open.** Showing the old version instead of waiting would let the last frame assemble a film from old ones.

**Test.** `tests/system/test_output_cycles.py` is expected to fail. `test_a_read_or_move_of_a_rewritten_name_waits_after_a_listing` in `tests/system/test_output_order.py` guards the move.
