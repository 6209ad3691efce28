# A removed user keeps authority

**Found by** the outside check of release 0.1.0.

**Symptom.** They could go on using a home that had been moved or restored, capabilities that they had noted, and a
paused job.

**Cause.** Removal revoked the user's passes and one directory, but most calls needed only the object's capability.

**Fix.** Every call shows its login's pass, and every group refuses those of removed accounts. The removal returns once
all groups know and the user's jobs have ended.

**Cost.** `wick user remove` needs every group to be working.

**Test.** tests/locate/removal_test.cc, and
`Steering.ARemovedUsersJobsHaveEndedOnceTheRemovalReturnsAndNeverStartAgain`.
