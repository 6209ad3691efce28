# A filter that opened its file for each line lost the last one

**Found by** the independent check of the commands after release 0.3.0.

**Symptom.** With the job's own streams turned to `/dev/null`, such a loop was killed in its last turn, and the job succeeded.

**Cause.** A process with no input left was a filter only while it had a file or a stream of the job open.

**Fix.** A subshell that was given a pipe is one in any case.

**Open.** A program that does the same is still cut off. Waiting for it would fail every `echo word | server > /dev/null 2>&1 &`.

**Cost.** Such a subshell that never ends fails its task after 30 s.

**Test.** `test_a_loop_that_opens_its_file_for_each_line_is_waited_for` in `tests/system/test_filters.py`. The next is expected to fail.
