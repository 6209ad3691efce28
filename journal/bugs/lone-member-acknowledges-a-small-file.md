# A group with one member acknowledges a small file on one disk

**Found by** reading the code against the promise of two copies.

**Symptom.** After `--give-up-on` had left some groups one member, small saves in them returned while the only other server's disk was stalled.

**Cause.** A small file travels in its own commit, and goes to its holders afterwards. That counts on the log being on two disks.

**Fix.** A group with no other member that it has heard from uploads the file to two servers first, as it would a large one.

**Cost.** Small saves in such a group take one more sync.

**Test.** `GoingBack.AGroupWithOneMemberLeftSavesNothingOnItsDiskAlone` in `tests/directory`.
