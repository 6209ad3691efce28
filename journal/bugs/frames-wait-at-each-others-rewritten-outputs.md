# Frames that listed each other's rewritten outputs at length waited 30 s and failed

**Found by** the independent check of jobs.

**Symptom.** `ls -l` under the lock worked at the first render, and failed at the second.

**Cause.** Only a name with no old version had [a preview](listing-under-a-lock-lacks-outputs.md), so each `stat` waited for a task that needed the lock.

**Fix.** A listed name has one too if just one task has written it, and afresh.

**Open.** Frames that read each other's bytes, or name them without a listing, still wait for each other. Showing the old version instead would let the last frame assemble a film from old ones.

**Cost.** One more call for a listing under a lock, in a task that has written its outputs.

**Test.** `test_so_do_frames_that_have_rewritten_them` in `tests/system/test_output_order.py`, and the next.
