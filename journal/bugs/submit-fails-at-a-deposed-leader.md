# A submission failed at a leader that had lost its peers

**Found by** an independent recorded load on five servers.

**Symptom.** It gave `timeout` after 5 s of its 30, although a successor served within 0.6 s.

**Cause.** The leader returned the locate group's silence about the caller's pass as the call's own error. The same had been mended for saves alone.

**Fix.** Handlers share one check of passes, which waits half a second and then has the caller try again.

**Cost.** While `locate` has no leader, such calls wait for their own timeouts.

**Test.** `CutOffLeader.NorDoesItFailASubmission`.
