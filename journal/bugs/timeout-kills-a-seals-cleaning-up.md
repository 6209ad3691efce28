# `timeout` left a seal's copies behind

**Found by** the independent check of the clients.

**Symptom.** Four runs of five left `.sealing-` folders.

**Cause.** `timeout` sends SIGTERM to its child and then to its group. The second ended the cleaning up.

**Fix.** After one SIGTERM, others are ignored. A second Ctrl-C still ends the command.

**Cost.** None.

**Test.** `test_a_second_sigterm_does_not_stop_the_cleaning_up` in `tests/system/test_unfinished_seals.py`.
