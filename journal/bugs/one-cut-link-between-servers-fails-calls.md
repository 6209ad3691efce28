# One cut link between two servers fails calls

**Found by** the outside check of release 0.1.0.

**Symptom.** With the link between two of three servers cut, no job could be submitted and a third of the saves failed,
although every group had a leader and a majority.

**Cause.** Leaders call each other, and the preferred leader stayed whether or not it could reach the others.

**Fix.** Each member tells its leader how many servers it has not heard for a second. A leader hands over to one that has
heard more for 2 s, and never gives way to a preferred leader that hears fewer. Only the choice of a successor changes.

**Cost.** Calls wait about 4 s after the cut, and the cut's two ends lead nothing while it lasts.

**Fix, for several links.** With seven servers that each lost a link, 4 saves of 30 still timed out. Groups have different members, so in
general no choice of leaders lets them all reach each other. A server now [sends its packets through a third](../../docs/internals/kernel.md#detours).
Passing on calls instead would have broken the check for [a stopped clock](../stopped-clocks.md), which needs the packets of the server that
granted a lease. Leaders still leave the ends of a cut where they can.

**Its cost.** Packets for a server that is down are sent twice, and passed on once. Bulk on a detour is sent packet by packet, through the
third server's first loop. There is no detour between two servers with no common neighbour.

**Test.** tests/locate/cut_links_test.cc.
