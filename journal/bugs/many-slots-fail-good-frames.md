# With many slots, good frames fail

**Found by** the outside check of release 0.1.0.

**Symptom.** Of 1,024 frames on two processors with 512 slots, up to 145 failed with "cannot reach the sandbox".

**Cause.** The socket to the launcher holds a few hundred requests, and a full socket was taken for a failure.

**Fix.** Requests wait in the node. Time in that queue does not count against a sandbox's 30 s while the queue moves.

**Cost.** None.

**Test.** `test_launcher.Launcher.test_frames_wait_for_a_launcher_that_is_behind`.
