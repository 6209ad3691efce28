# A service that kept ending starved a large job

**Found by** the review of the limits and known issues of release 0.3.0.

**Symptom.** The job never got an empty processor.

**Cause.** Tasks took the service's room during its pause. It then started on the processor that was being emptied, and once it had lasted there, the hold moved.

**Fix.** Its room is kept during the pause.

**Wrong guess.** The first fix never took effect, since it asked whether the task was ready before that had been decided. Its test left cores to spare, and passed without it.

**Cost.** Those cores idle for up to 32 s at a time.

**Test.** `BesideServices.NorDoesOneThatPausesNowAndThen` in tests/run.
