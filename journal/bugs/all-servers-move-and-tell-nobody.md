# Running nodes lose servers that all move at once

**Found by** the outside check of release 0.1.0.

**Symptom.** When all servers changed address within about two seconds, nodes whose seeds were addresses never found them again.
Nor did the servers find each other. The checks had paused between their moves ever since they first failed for this.

**Cause.** A node learned of a move only from a server that had stayed.

**Fix.** Each server keeps the sessions that have asked it for the map on its disk, and
[beckons them](../../docs/internals/locating.md#when-every-server-moves) after a move. A session passes on where the earlier ones
are. The checks now move all servers with no pause.

**Not chosen.** A call to each session would cost a key exchange for each, also for those that have ended, just when a restarted
server is busiest. A token that outlives its session would reach a node that has restarted, but one made from the cluster's port is
known to anyone who has seen a hello.

**Still open.** A node that was off, or cut off for ten minutes, while every server moved. Servers also stay apart if they all move in a
cluster's first second, or with no running client.

**Cost.** One more call a second between servers, and up to ten small writes a second while new sessions come. After a move, each
session gets 10 bytes every 3 s for ten minutes. A firewall that lets only replies through stops them.

**Test.** tests/locate/moves_test.cc and tests/system/test_new_addresses.py, where the node that was off is expected to fail.
So is `AllMove.TheyFindEachOtherWithNoClient`.
