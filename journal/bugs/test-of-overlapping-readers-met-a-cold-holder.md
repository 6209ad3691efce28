# The test of overlapping readers failed when a holder was cold

**Found by** CI, after a change to the replicas that touched no reader.

**Symptom.** Five readers who start 25 ms apart were taken for a crowd.

**Cause.** A holder that had yet to make its key exchanges and get its verdicts kept the first readers waiting, and they then reached its
tracker in one instant, as a crowd does. Which holder was cold depended on where the leaders were. Before that change the test failed for 2
seeds of 12, though not for its own.

**Fix.** The test first warms every channel and verdict, with the same seed, spacing and assertion. It still fails for 1 seed of 16. A
false crowd costs only time, and the guess has since been deleted: see [the pool as one cache](../pool-cache.md).
