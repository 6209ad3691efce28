# The test of moves charged the servers' own requests to its clients

**Found by** CI, on a busy machine.

**Symptom.** `Crowd.test_a_directory_server_restarts_at_a_new_address` counted 4.017 locate requests for each of 700 clients, against its
limit of 4, although no client had made more than 4.

**Cause.** Each server has a session that watches the map too, and the count included those: 12 requests for two pieces of news.

**Fix.** `follower` subtracts the servers' own watches and queries. The limit is unchanged. With 70 clients and one piece of news, the count
is now exactly 2.00, where it was 2.10.

A later run still counted 4.009, which had [another cause](failover-ends-both-watches.md).

**Cost.** None.

**Test.** tests/system/test_moves.py.
