# A new server said that it was ready before its groups could do without another

**Found by** a full run of CI. Its test then failed in about one run of 60.

**Symptom.** A third server joined, and the second was stopped as soon as `wick join` returned. A name group then committed nothing, although two of its three servers ran, and a fourth server could not finish joining.

**Causes.** A change of members needs a majority of the outgoing voters too, which is both of two. The new server called itself ready before that in two ways.
It counted as a voter once it had the entry that promoted it, committed or not. And it did not wait for a group at all if it heard from the leader before that had added it.

**Fix.** A server waits for every group that the placement gives it, until its promotion is committed. Only its status has changed, not the protocol.

**Cost.** `wick join` can take a few heartbeats longer. A server that dies during another's joining can still stall a group of two, as it would have just before.

**Test.** `NewServer.IsReadyOnlyOnceTheGroupCanDoWithoutAnother` in `tests/replica/serving_test.cc`. The case on real processes then passed 200 runs.

**Wrong guesses.** That the fourth server had stale news of the group, or another placement. Mending only the first cause left one failure in 96.
