# An old disk and a second bad one lose changes in silence

**Found by** the outside check of release 0.1.0.

**Symptom.** A minority missed some changes, and all servers stopped. One holder came back on an old copy and another on
a blank or old one. The changes were gone and `wick status` showed no trouble, even when a third holder of five only
started late.

**Cause.** The old disk was trusted, so its answers counted, although its peers knew a later life of it than it did.

**Fix.** A member that hears of a later life of its own before it has recovered stops being trusted, like a blank one.
Five servers then wait for the sound holder, and three stall and name the two disks. This relies on a life's number
being saved before any peer hears it, which the reply to a fetch did not ensure.

A snapshot of a running server, which has not been restarted since, has the latest life. So a member whose own disk is
bad also needs a majority of the others that have recovered, or answers from all of them. With five, one sound holder is
then heard.

**Still open.** With three servers, such a snapshot and a blank disk look exactly like a power cut with one blank disk,
which must heal. Two such snapshots look like a plain power cut. With five servers, waiting for all five would close that
gap, but then no power cut could be survived with one server dead, which is far more common.

**Cost.** Where most servers are put back on copies that were made at different starts, the groups now stall until the
operator gives up on the older ones. So do five servers after a power cut, if one is blank and another is dead.

**Test.** `OldDisks.AnOldOneAndABlankOne*` in `tests/replica`. The open case is in `tests/system/test_old_disks.py`.
