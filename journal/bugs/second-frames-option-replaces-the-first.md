# A second `--frames` replaces the first

**Found by** the outside check of release 0.1.0.

**Symptom.** `--frames 1-2 --frames 5-6` ran only 5 and 6. Python's `frames=""` ran one task.

**Cause.** The last value of an option won, and an empty text meant no frames.

**Fix.** The lists are joined, and an empty one is refused.

**Cost.** None.

**Test.** `test_every_list_of_frames_counts` in tests/system/test_job_output.py.
