# A server that knows of no other can be late when all servers move

**Found by** running the simulated tests of moves with 150 seeds.

**Symptom.** Seven servers, whose settings named no other, all moved at once. In 6 runs of 150 one of them got its
roster after 5.4 s, where 5 are promised. The usual time is 2.5 s.

**Cause.** A server with no roster gets one only through the rumours of a session that it has beckoned, and the first rumours can all be out of
date. After ten beckons it slowed to one every 3 s, whether or not it had the roster.

**Fix.** It keeps to the quick pace for four times as long while it has no roster. Of 80 seeds, 4 were late before and none after.

**Cause, later.** Two seeds of twelve were late again. A session heeded beckoners in batches, one batch after another, so the first beckoner had a roll call of
0.7 s to itself, and each server with no roster then held up the rest for 0.5 s. Each beckoner now has its own thread, and they share the roll calls. None of 60 seeds is late.

**Cost.** Up to 30 more datagrams for each session that such a server knows.

**Test.** `AllMoveUnluckily.AServerThatKnowsOfNoOtherStillFindsThemInTime` in tests/locate.
