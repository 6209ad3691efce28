# A killed writer whose threads came and went replaced the good frame

**Found by** the independent check of a workstation's use after release 0.3.0.

**Symptom.** In 28 of 600 kills, half a frame was published with no mark.

**Cause.** The close comes from the last thread to let go of the descriptors. One that was ending by itself when the signal came has no exit code.

**Fix.** The mount also reads the exit code of the whole process.

**Cost.** One more look in `/proc` when a process exits with a draft open.

**Test.** `test_the_last_thread_of_a_killed_writer_was_ending_anyway` in `tests/system/test_mount_hidden_ends.py`.
