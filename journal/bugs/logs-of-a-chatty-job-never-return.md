# `wick logs` never returned for a job that kept printing

**Found by** the independent check of services and the dashboard after release 0.3.0.

**Symptom.** At 200 lines a second over a 20 ms link, the call outlasted its timeout. 64 such requests used up the dashboard's threads.

**Cause.** A read that does not follow ended only at an empty reply.

**Fix.** It ends at the first reply that is not full.

**Cost.** None. It saves a call.

**Test.** `Logs.OfAJobThatKeepsPrintingEndAtWhatItHasSoFar` in tests/run.
