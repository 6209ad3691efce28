# A filter that slept with no file open was killed in silence

**Found by** the independent check of jobs.

**Symptom.** In `echo 1 > >(exec sh -c 'read x; sleep 2; echo $x >> log')` with no output open, the log was never written, and the task succeeded.

**Cause.** It holds what a server holds that was given a password, and a sleep counted as rest.

**Tried and undone.** For a leftover that was given a pipe, a sleep counted as work, so it had 10 s and a remark in the report. An independent check showed that an idle helper
from `Popen(stdin=PIPE)` then held each task that long. Asking also that it had been seen reading missed C's streams, and still held a daemon that reads a password and polls.

**Open.** Until it wakes, the filter has done just what that daemon has.

**Test.** `test_so_is_a_program_that_does` in `tests/system/test_filters.py` is expected to fail. The two after it guard the helpers.
