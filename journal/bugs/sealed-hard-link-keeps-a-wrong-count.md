# A hard link in a sealed folder kept a wrong count

**Found by** reading the salvage after its last change.

**Symptom.** After a recovery its count was wrong, or `fsck` reported it for good. Its other names also went on counting it once the sealed folder had been
removed and forgotten.

**Cause.** Mending gives an entry a new member, which a sealed directory refused. Taking a sealed directory apart ended no member.

**Fix.** A sealed directory takes the mending step, so salvage has no case for it. Taking it apart ends its members.

**Cost.** Such an entry gets a new version, although it is sealed.

**Test.** `HardLinksInASealedFolderAreCountedToo`, in `tests/directory/half_lost_moves_test.cc`.
