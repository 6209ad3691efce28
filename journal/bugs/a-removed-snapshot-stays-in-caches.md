# A removed snapshot stayed readable on mounts

**Found by** an outside test of the ways to get data back.

**Symptom.** A shell inside a snapshot could still open its files 40 s after the removal. After 65,535 more snapshots, a mount showed a removed one for a new one of the same name.

**Cause.** Dropping a cut sent a notice only for the shelf. The mount compared directories by number, and slots are used again.

**Fix.** A leader notes the frozen directories that each cache has, and sends notices for them. The mount compares their whole capabilities.

**Cost.** About 50 bytes in the leader for each frozen directory in each cache. A cache with over 2,048 of one snapshot's in a group is emptied for that group.

**Test.** `tests/system/test_snapshots.py`, for the first.
