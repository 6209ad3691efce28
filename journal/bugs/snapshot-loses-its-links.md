# A snapshot lost its links

**Found by** an outside test of the ways to get data back.

**Symptom.** After a sealed tree was removed, a snapshot's link to it was dead, though the snapshot held that tree. Its export left out links to removed folders, and its seal failed.

**Cause.** A link in a cut led to the live directory.

**Fix.** A link to a sealed tree leads to the cut's own copy, if the cut's tree held it. It does so from the start, since caches keep a snapshot's names for good. A tree outside must stay live: its copies are released, and its owner must be able to revoke it.
`export` and `seal` ask for the copy of any linked directory that has been removed.

**Cost.** Each leader climbs once from each such tree for each snapshot that is read. Such a link can no longer be linked elsewhere from the snapshot, as its other directories cannot.

**Test.** `Snapshots.KeepTheSealedTreesOfTheirLinksOnlyIfTheyHeldThem`, and two cases in `tests/system/test_snapshots.py`.
