# After a failed frame, Ctrl-C did not stop the script

**Found by** the independent check of the fixes to the commands.

**Symptom.** `wick run --frames` exited with the failed frame's status, so a shell's loop began the next shot.

**Cause.** It judged whether it had been interrupted by the deciding frame's ending.

**Fix.** A job with frames that does not succeed after a signal counts as interrupted.

**Cost.** None.

**Test.** `test_a_signal_ends_the_command_though_a_frame_has_failed` in `tests/system/test_job_output.py`.
