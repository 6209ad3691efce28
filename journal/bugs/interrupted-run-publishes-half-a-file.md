# An interrupted `wick run` published half a file

**Found by** the independent check of clients.

**Symptom.** After Ctrl-C or a crash under `wick run COMMAND > FILE`, half a file replaced the good one. A shell's loop
went on, and `make` kept half a target.

**Cause.** `wick run` exited with 128 plus the signal. The mount, shells and `make` all ask whether a process died.

**Fix.** It dies of the same signal, with no core, unless it reports in JSON. A run that exits with 123 or 125 still
publishes what it had passed on, as any program that fails does.

**Cost.** A caller that is no shell sees a signal where it saw a status.

**Test.** The tests of a crash and of Ctrl-C in tests/system/test_run_in_place.py.

**Wrong guesses.** Dying for a time limit too, and for one frame of many, held back a whole batch's results and stopped `xargs`.
