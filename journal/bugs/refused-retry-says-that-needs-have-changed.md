# A refused retry says that the job's needs have changed

**Found by** the independent check of the commands.

**Symptom.** `wick retry JOB --time-limit 1s` queued nothing, and said that the limit had changed. It had not.

**Cause.** The command noted the change whenever needs were given, but a job that has ended keeps its own unless a task is queued.

**Fix.** It notes the change only for a job that may not have ended.

**Cost.** None.

**Test.** `tests/system/test_wrangling.py`
