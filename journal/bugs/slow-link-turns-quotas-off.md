# A slow link turned quotas off

**Found by** an outside test of quotas. While a round trip between servers took over 100 ms, saves passed in most folders of a full tree.

**Cause.** A change waited 100 ms for the ancestors in other groups, and passed if they were late. The late answer was dropped, so no later change gained by it.

**Fix.** The question goes on in the background, and its answer is remembered. A change whose remembered way leads into a full tree waits up to 2 s to confirm that.

**Cost.** In an outage of a group on the way, such a change can take 2 s before it passes.

**Test.** `Quotas.TheyHoldOverSlowLinks`.
