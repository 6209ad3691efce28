# The test of a lost server waited for a count that is zero only by chance

**Found by** CI, on a busy machine.

**Symptom.** `files_short_of_third_copy` did not reach 0 within 120 s of a server's loss.

**Cause.** The test was wrong. Its load saves all the time, and each new file lacks its third copy for about a second. Sampled every 6 s, the count
fell from 1,400 to under 160 at once, and then hovered above zero.

**Fix.** With the same load and limit, the test waits until each earlier file is on the three survivors and none is short of a second copy.
It still requires a count of 0 once the load has stopped.
