# Every client of a crowd renews its first watches, on top of the cost of a move

**Found by** CI, in about one sanitized run in 25.

**Symptom.** `Crowd.test_a_directory_server_restarts_at_a_new_address` counted 4.89 locate requests for each client, against its limit of 4.

**Cause.** A server ended every session's first watch after 3 s, [to see whether it lasts](ended-commands-crowd-out-a-node.md). A trace of the
clients' watches showed three parts: 2.1 requests for the move, 1.35 for the failover if that came before the move, and 1.35 for those
renewals if the server was slow to start. Starting it 1.5 s late gave 4.8. A server needs only eight sessions that last, for its sample.

**Fix.** A server ends a watch early only while fewer than eight of its watchers are known to last, or its table is crowded. It looks again
every 3 s, in case they have ended. The same late start now gives 3.6.

**Cost.** While eight watchers last, the watch of a command that has ended stays open for its full minute.

**Test.** `AllMove.OnlyAFewOfACrowdMustShowThatTheyLast` in tests/locate, in which 200 sessions made 400 calls without the fix.
`AllMove.NorDoTheyIfItStartedWhileOtherSessionsFilledTheSample` guards the second look.

**Wrong guess.** Further changes of leader after the restart. The trace showed none.
