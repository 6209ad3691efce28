# A question that waited for a successor got the dead leader

**Found by** running a test of failovers with 60 seeds, of which 11 failed.

**Symptom.** Up to half of the clients reached a new leader 50 ms later than the rest.

**Cause.** News of an election settled the questions that were waiting, but they were answered from a table that is refreshed each millisecond. On a server outside the group that could still name the dead leader.

**Fix.** The news refreshes the table first.

**Wrong guess.** The late clients seemed to be those that had asked the dead server. Pointing them all at others made 30 seeds of 100 fail.

**Cost.** None.

**Test.** `NewLeader.IsReachedWithinAFewRoundTripsOfItsElection`. It missed clients that came before the leader had its lease, and so allowed three of twelve to be late. It now counts from the election, has every
client ask a living server, and needs all twelve. Five seeds of six fail without the fix, and none of 100 with it.
