# A slow link turned quotas off

**Found by** an outside test of quotas. While a round trip between servers took over 100 ms, saves passed in most folders of a full tree.

**Cause.** A change waited 100 ms for the ancestors in other groups, and passed if they were late. The late answer was dropped, so no later change gained by it.

**First try.** The question went on in the background, and its answer was remembered. But each save then taught its leader only one part of the way, and a second outside test got 22 to 31 saves in.

**Fix.** A change waits up to 2 s for its way. A group that has missed that counts as silent until it answers in the background, and only then do changes pass unchecked.

**Cost.** While some tree is full, the first changes to meet an outage of a group on their way wait up to 2 s.

**Test.** `Quotas.TheyHoldOverSlowLinks`.
