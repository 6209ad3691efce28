# A server that knows of no other can be late when all servers move

**Found by** running the simulated tests of moves with 150 seeds.

**Symptom.** Seven servers, whose settings named no other, all moved at once. In 6 runs of 150 one of them got its
roster after 5.4 s, where 5 are promised. The usual time is 2.5 s.

**Cause.** Not found. Each late run took exactly as long, which points to one missed round of retries.

**Open.** No fix has been tried.

**Cost.** None.

**Test.** `AllMoveUnluckily.AServerThatKnowsOfNoOtherStillFindsThemInTime` in tests/locate, which is expected to fail.
