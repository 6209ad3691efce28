# Services that keep ending hold up a sound one

**Found by** the independent check of the core.

**Symptom.** Forty of one user's services kept ending. Another user's service then took 13 s to start again after its
processor had died.

**Cause.** All services with the same needs share a lane, in order of age, and the scheduler looks at 32 of a lane.
Those that were waiting out a pause used these looks up.

**Fix.** Services queue by the end of their last pause, so one look shows that the rest of a lane must wait too.

**Cost.** None.

**Test.** `BesideServices.ThoseThatKeepEndingHoldUpNoOther` in tests/run.
