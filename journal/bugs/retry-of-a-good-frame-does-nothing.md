# `wick retry` of a frame that succeeded does nothing

**Found by** the outside check of release 0.1.0.

**Symptom.** It exited with 0, and the frame was not made again.

**Cause.** A retry took only tasks that had failed, and an empty choice was no error.

**Fix.** Frames that are named are done again whatever became of them. A retry that queues nothing exits with 1.

**Cost.** Scripts that name frames to retry only the failed ones need `--failed`.

**Test.** tests/system/test_wrangling.py.
