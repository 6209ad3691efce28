# One cut link between two servers fails calls

**Found by** the outside check of release 0.1.0.

**Symptom.** With the link between two of three servers cut, no job could be submitted and a third of the saves failed,
although every group had a leader and a majority.

**Cause.** Leaders call each other, and the preferred leader stayed whether or not it could reach the others.

**Fix.** Each member tells its leader how many servers it has not heard for a second. A leader hands over to one that has
heard more for 2 s, and never gives way to a preferred leader that hears fewer. Only the choice of a successor changes.

**Cost.** Calls wait about 4 s after the cut, and the cut's two ends lead nothing while it lasts. If several links are cut
so that no member of a group reaches everybody, calls may still fail.

**Test.** tests/locate/cut_links_test.cc.
