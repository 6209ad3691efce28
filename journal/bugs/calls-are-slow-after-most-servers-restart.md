# At the peak, calls are slow or fail for up to 10 s after most servers restart

**Found by** the outside check of release 0.1.0, at 1,012 nodes.

**Symptom.** The last slow call ends 6.8 to 9.4 s after eight of twelve servers have started again, where 5 s are promised.

**Cause.** In the simulator, servers that are short of processor time. Each client needs a key exchange for each group's port at
each new leader, and again when the group goes back to its preferred leader. A survivor that takes six groups is saturated, falls
silent and loses them, which costs more exchanges. With 250 clients, the last call failed this long after the start:

| A server has, of the time that it would have at the studio | All, after 25 s down | Half | A third | A quarter |
| --- | --- | --- | --- | --- |
| Seconds | 4 | 3 | 6.5 | 10 |

The full benchmark runs 1,012 nodes on 32 cores, so this is the likely cause there too, but that has not been confirmed. With 12
real servers and 80 other nodes the time was 2.5 s, whether the servers had been down for 1 s or for 25.

**Where the time goes,** in the last column, over three seeds:

| Seconds after the start | The servers |
| --- | --- |
| 0 to 2.5 | Answer about 3,500 hellos, from clients that go from server to server asking who leads. Recovery and elections share what is left |
| 2.5 to 5 | Lead, but survivors have up to four groups each, and then hand them to the preferred leaders. Each move costs every client an exchange |
| From 5 | Two or three stay saturated, with a queue of hellos and then the backlog of calls. About 1,900 of the hellos had been abandoned |

**First fix.** A client that was told of a leader dropped its unanswered hello, or its silent channel, and made a new one. It now asks again
on the same one. The last failure came at 11, 10.5 and over 11 s before, and comes at 9.5, 7 and 9 s with that.

**Second fix.** Most of the work was [repeated packets, and not key exchanges](../outages.md). The last slow call now ends after 5 s in that column,
and after 3.8 to 5.05 s in the benchmark, so the promise has no margin yet.

**Wrong guess.** Giving key exchanges a smaller share of each turn brought the elections half a second sooner, but the last failure no sooner.

**Cost.** One more round trip to a leader that has restarted since a client last used it.

**Test.** `BusyLeader` in tests/locate, `OutageCosts`, `Overload.SoIsItWhenTheServersAreShortOfCores`, and the benchmark's `restart` scene.
