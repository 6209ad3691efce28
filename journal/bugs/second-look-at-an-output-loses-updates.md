# A task that backs up its output before replacing it can erase another's update

**Found by** the independent check of jobs.

**Symptom.** Frames read an output with no lock, work, and run `cp out out.bak`, `mv -b` or `diff` before they put their version in place. All succeed,
and the updates that came during the work are lost.

**Cause.** With no lock, the version that was read last is the one that may be replaced.

**Cost.** None.

**Not a bug.** The same calls lose the update on a local disk. Binding the first read would fail frames that read a list when they start, and
again to update it when they end.
