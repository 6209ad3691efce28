# Ctrl-C let a job succeed on half its input

**Found by** the independent check of the commands after release 0.3.0.

**Symptom.** In 14 of 140 interrupted runs of `producer | wick run --output out`, a part replaced the good output, with status 0.

**Cause.** The producer's death ended the pipe. That end took one call to reach the job, and the signal took two.

**Fix.** Once `wick run` has a signal, it passes the end on only after the processor has that signal. There a copy of the pipe travels with the signal to the keeper.

**Cost.** A job that is killed instead gets no end, so one that only waits for that uses up its grace period.

**Test.** `test_the_end_of_the_input_does_not_overtake_a_signal` in `tests/system/test_filters.py`.
