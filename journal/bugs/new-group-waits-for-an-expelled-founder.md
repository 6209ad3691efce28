# A new name group waits for ever for an expelled founder

**Found by** the independent check of the roster.

**Symptom.** A server died just before `wick server groups`, and was replaced and expelled. The new group never got a
leader, so `retire`, `node restart` and `status --wait` never ended.

**Cause.** A group's founders are chosen once, and each must hear from most of the others before it votes.

**Fix.** While a group is not open, its founders are told which of them have been expelled, and count majorities
without those. That is safe only then: all that the group must hold is copied to it afterwards.

**Cost.** None.

**Test.** `Growth.AGroupStartsOnceAFounderThatDiedIsExpelled`.
