# Clients ask for a leader every 0.6 s for as long as an outage lasts

**Found by** repeated runs of the whole suite under the sanitizers, on a machine with four times more work than cores.

**Symptom.** `Crowd.test_two_of_three_do` counted 7.67 locate requests for each client, against its limit of 6.

**Cause.** A server that knows of no leader sends the question on after 0.6 s, in case it is the one that is cut off. With no other server
to ask, each client came straight back. So the count grew by 1.6 for each second that the two servers took to start: 4.1 at once, and 7.3 and
8.9 when they were started 2 s and 3 s late.

**Fix.** A server holds the question of a caller that keeps coming back for a quarter of the time that it has been asking, up to 3 s. The same
late starts give 5.3 and 5.8. The count still grows, by about 0.7 a second, so servers that take 4 s to start would pass the limit.

**Cost.** After a long outage, a client that waits at a server which is still cut off may turn to the others up to 2.4 s later.

**Test.** `Moves.AClientThatWaitsOutALongOutageAsksSeldom` in tests/locate: 21 requests for each client in 30 s, and 47 without the fix.
