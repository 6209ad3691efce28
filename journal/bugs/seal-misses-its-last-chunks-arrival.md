# A seal missed the arrival of its last chunk

**Found by** `Draft.TheSealDoesNotWaitForChunksOnTheirWayAndSendsNoneAgain`, once other changes had moved its random stream.

**Symptom.** One save in 40 took 14.4 ms instead of 9.6.

**Cause.** The chunk came while the seal's lookup of it was blocked. The seal then slept until its next look, 5 ms later.

**Fix.** It counts arrivals from before the lookup, and no longer polls.

**Cost.** None.

**Test.** That test, unchanged.
