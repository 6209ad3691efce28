# A server runs on another cluster's data

**Found by** the outside check of release 0.1.0.

**Symptom.** A server that was started on another cluster's data folder joined, led, and lost files.

**Cause.** Nothing in the folder said whose it was.

**Fix.** Each part of the folder has [an owner's mark](../departures-and-owners.md), and a server refuses one that is
not its own. Data from 0.1.0 is judged by its contents.

A log or a store of 0.1.0 from another server of the *same* cluster is still accepted, because neither names its server.
It is a true copy of the same groups, which may only lack what this server had acknowledged. That makes it one old disk,
and recovery loses nothing by one. Trusting no unmarked log would instead stall every upgrade.

**Cost.** A small file in each folder.

**Test.** `tests/system/test_foreign_disks.py`.
