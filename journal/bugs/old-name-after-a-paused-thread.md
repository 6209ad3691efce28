# A mount shows an old name after a paused or starved thread runs again

**Found by** reading the project's own records against promise 3.

**Symptom.** For 0.2 s, `stat` and `open` gave a version that had been replaced or removed.

**Cause.** Linux starts a name's timeout when the asking thread runs, which can be after the lease has ended.

**Fix.** Linux gets [no timeouts](../names-in-linux.md) for names or for directories' attributes.

**Cost.** A trip through FUSE for each part of each path. The decision's file has the times.

**Test.** `tests/system/test_late_replies.py`.
