# The test of a compaction that meets a bad sector failed now and then

**Found by** continuous integration.

**Symptom.** `test_that_a_compaction_meets` waited in vain for the store to be set aside. With logging, it failed once in 70
runs, eight at a time.

**Cause.** The test was wrong. In the failed run the compaction finished and removed the spoilt table, with an output of the
usual size. A compaction takes blocks from the server's block cache, and a start leaves 7 to 33 of the table's 2,700 there,
so the disk was never asked for the sector. Reading the trees first, which caches them wherever that server leads, gave the
same result in 2 runs of 6. The server then has no bad sector left, and rightly sets nothing aside.

**Fix.** If the table has gone and nothing was set aside, the test spoils the new one and writes again, at most three times.
Its sector, its writes and its limits are as before, and it still requires the recovery.

**Cost.** None.

**Test.** `tests/system/test_bad_sectors.py`.

**Wrong guesses.** That twelve copies might cause too few flushes for a compaction. They cause four, which is enough even
with no table waiting. An earlier mend blamed only a compaction that was already under way.
