# `cp` said "File exists" of an output that had not appeared yet

**Found by** the independent check of jobs.

**Symptom.** While a task that had made a new declared output with `cp` was running, every other `cp` or `install` to that name failed. So did
most frames that each copied one shared file. Release 0.1.0 let them succeed.

**Cause.** `cp` opens with `O_EXCL` if it finds no file. That reserves the name until the file appears, which for an output is the task's end.

**Partly fixed.** A `cp` or `install` that would have overwritten the output anyway takes no reservation. Its name and options tell that.

**Still open** if the task made the output exclusively in another way, as `mv` and `tar` do. Ending every reservation at the close would let two
exclusive creates succeed. Making the other wait does not help, since `cp` has looked already and fails on the file that then appears.

**Cost.** One or two reads of `/proc` when an output is made with `O_EXCL`.

**Test.** `tests/system/test_output_races.py`, with an expected failure for what is open.
