# A filter that slept with no file open was killed in silence

**Found by** the independent check of jobs.

**Symptom.** In `echo 1 > >(exec sh -c 'read x; sleep 2; echo $x >> log')` with no output open, the log was never written, and the task succeeded.

**Cause.** It holds what a server holds that was given a password, and a sleep counted as rest.

**Fix.** For a leftover that was given a pipe, a sleep counts as work. So it has the 10 s of any working process, and the report says if it was cut off. A server that waits for requests is still killed at once.

**Wrong guess.** At first it need not have been seen reading. An independent check showed that an idle helper from `Popen(stdin=PIPE)` then held each task. Reads through C's streams are not seen, so those filters stay open.

**Option that lost.** Taking it for a filter outright would fail each task that leaves a polling daemon so.

**Cost.** Such a daemon holds its task for 10 s.

**Test.** `test_so_is_a_program_that_does` in `tests/system/test_filters.py`, and the four after it.
