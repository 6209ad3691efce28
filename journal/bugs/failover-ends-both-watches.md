# A failover ended both watches of every session, which left a move no room

**Found by** repeated runs of `Crowd.test_a_directory_server_restarts_at_a_new_address` on a busy machine, one of which
counted 4.009 requests for each client against a limit of 4.

**Symptom.** The count was 2 if the server came back before the failover. Starting it 4 s late gave up to 3.99 with 70
clients.

**Cause.** A late start lets every client pay twice for the failover, or once and once more for leaving the silent
server, and then twice for the move. That is exactly the limit, so any other request passed it.

**Fix.** A session's second watch names the server of its first. It is told of new leaders only while that server is
silent.

**Cost.** A session that is cut off from the server of its first watch alone hears of a failover later, when it calls
the old leader.

**Test.** `AllMove.AFailoverEndsOnlyOneOfASessionsWatches` in tests/locate. The system test is unchanged.

**Wrong guesses.** That the test should leave the servers' own watches out of its count. A run still failed so, and an independent
reader found the test weaker, so that was undone.
