# `wait` gave a later frame's status

**Found by** the independent check of the commands and clients in release 0.3.0.

**Symptom.** Frame 1 was killed and frame 2 exited with 3. `wait` gave 3, though the first task that did not succeed decides.

**Cause.** The deciding task was the first in the job's state, and a failure outranks a kill there.

**Fix.** It is the first that failed, was killed or was cancelled, and the client goes by that task's state. Also, by
reading: `Jobs::wait` could pair a result with the output of a retry that began meanwhile. It now waits again if the job has
been revived.

**Cost.** One more call when Python waits for a job with frames.

**Test.** `test_the_first_frame_that_did_not_succeed_decides` in `tests/system/test_job_output.py`.
