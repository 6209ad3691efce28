# A save waited five seconds at a deposed leader

**Found by** an independent check of cut links in release 0.3.0.

**Symptom.** A leader lost its peers but not its clients. Its successor served within 0.4 s, but a save that had reached it in its last moments took over 5 s.

**Cause.** It waited that long for a verdict on the caller's pass, from a group that it could not reach. It answered pings meanwhile, so the caller stayed.

**Fix.** It waits only as long as a leader without a majority takes to step down, and then has the caller try again.

**Cost.** While `locate` has no leader, a waiting save is sent again every half second.

**Test.** `CutOffLeader.DoesNotKeepASaveFromItsSuccessor`.
