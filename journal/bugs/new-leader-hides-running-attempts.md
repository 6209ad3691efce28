# A new leader hides running attempts

**Found by** the outside check of release 0.1.0.

**Symptom.** Just after the run group changed its leader, `wick logs` printed nothing and `wick signal` missed frames,
both with status 0.

**Cause.** An attempt's process was shown only once its processor had answered this leader's `Start`.

**Fix.** It is shown from when any leader may have told it to start until its ending is recorded. The processor says
whether it has it.

**Cost.** None.

**Test.** `Control.ANewLeaderShowsTheAttemptsThatItHasNotHeardFrom`.
