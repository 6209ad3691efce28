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

**Fix.** Open. One exchange for all of a server's ports would remove most of the work, but changes the protocol.

**Wrong guess.** A client that is told of a leader drops its unanswered hello and makes a new one. Repeating the old one instead
gave 5 and 9 s in the last two columns, from one seed, which was too little to justify the change.

**Cost.** None.

**Test.** `Overload.SoIsItWhenTheServersAreShortOfCores`, which is expected to fail, and the benchmark's `restart` scene.
