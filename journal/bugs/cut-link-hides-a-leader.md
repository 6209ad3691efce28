# One cut link hid a server's groups from a machine

**Found by** the independent check of release 0.3.0.

**Symptom.** A workstation, or a service outside the pool, that lost its link to one server could not use the groups which that led. A processor's first tasks after such a cut failed.

**Cause.** Only servers took detours, and only to each other.

**Fix.** A channel between a server and any other machine can go through a second server. [Bypasses](../bypasses.md) has the design.

**Cost.** The first call across the cut waits up to a second. A machine that calls a dead server sends a few more hellos. Bulk on a bypass goes packet by packet, through two servers' first loops.
All three machines must run a release after 0.3.0.

**Test.** `tests/locate/bypasses_test.cc`, `tests/system/test_cut_links.py`, `CutProcessors.NoTaskFailsForWantOfALeader` and `UserServices.OneOutsideThePoolServesThoughItsLinkToOneServerIsCut`.
