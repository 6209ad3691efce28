# `fsck` failed in a half-upgraded cluster that had been recovered

**Found by** the independent check of a rolling upgrade from release 0.3.0.

**Symptom.** It stopped with "Mending has no such operation". A salvage gave some links up for the same reason.

**Cause.** The new check of link sets asked servers that did not have it yet.

**Fix.** The check, and that part of a salvage, wait for the gate `link_mending`.

**Cost.** After a recovery in mid-upgrade, the salvage is repeated each minute until the upgrade ends.

**Test.** None in the suite, since it needs the program of 0.3.0. The check's own case was run again.
