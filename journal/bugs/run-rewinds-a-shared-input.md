# `wick run` rewound its input, so a loop ran commands twice

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** In `while read shot; do wick run ... & done < list`, the loop read lines again. With frames, lines that one
frame had read were left for the next reader. `wick submit -- sh < script` ran nothing, in silence.

**Cause.** At its end `wick run` set the shared offset to where it had begun, plus what the deciding attempt had read.

**Fix.** It moves the offset only by what it has read or taken itself, and goes by the attempt that read the most. `submit`
says so if it is given an input, which it cannot refuse without breaking such loops.

**Cost.** None.

**Test.** `test_the_input_moves_on_only_by_what_the_job_has_read` in `tests/system/test_job_output.py`.
