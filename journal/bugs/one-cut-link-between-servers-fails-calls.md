# One cut link between two servers fails calls

**Found by** the outside check of release 0.1.0.

**Symptom.** With the link between two of three servers cut, no job could be submitted and a third of the saves failed,
although every group had a leader and a majority.

**Cause.** Leaders call each other, and the preferred leader stayed whether or not it could reach the others.

**Fix.** Each member tells its leader how many servers it has not heard for a second. A leader hands over to one that has
heard more for 2 s, and never gives way to a preferred leader that hears fewer. Only the choice of a successor changes.

**Cost.** Calls wait about 4 s after the cut, and the cut's two ends lead nothing while it lasts.

**Still open.** If several links are cut so that no member of a group reaches everybody, calls may fail. With seven servers that each
lose a link, 4 saves of 30 timed out. Groups have different members, so in general no choice of leaders lets them all reach each
other, and a third server would have to pass calls on. That was not built. Most such calls ask for leases, and the check for
[a stopped clock](../stopped-clocks.md) needs packets straight from the server that granted them.

**Test.** tests/locate/cut_links_test.cc. `SeveralCutLinks.SavesGoOn` is expected to fail.
