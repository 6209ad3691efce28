# The test of a frozen job hung when the job had no late change

**Found by** the tests under AddressSanitizer.

**Symptom.** In 8 runs of 72 the job went on after its processor was resumed, and the test waited for it to fail.

**Cause.** The test was wrong. The job's `rm` of a file in a batch that is on its way waits for that batch. A pause in
that time finds every change at the servers already. The job then learns that its claim has gone, and rightly goes on
without it.

**Fix.** The job counts its files in its process's name. The test reads that count during the pause, and stages the case
again unless the servers lack a file. Its assertions and times are unchanged.

**Cost.** None.

**Test.** `tests/system/test_mount_behind.py`.

**Wrong guesses.** That a recent change had let a job outlive a refused batch. The hangs came at multiples of the 250 ms
between batches, which showed otherwise.
