# A slow server kept part of a large upload for three days

**Found by** the simulated test of random faults, once another change had shifted its draws.

**Symptom.** Three chunks stayed on a server after every file had been destroyed.

**Cause.** The writer gave up its calls to a slow disk and used two other servers. It released the upload only where a chunk had been confirmed. The slow server stored the chunks after all, and waited for
their writer as for one that sleeps.

**Fix.** A large upload is released wherever it was sent. A chunk that reaches the disk after the release does not mark it as large again.
A seal still did, on 2 seeds of 24, if it was waiting for its chunks when the release came. So a call that was in progress then releases the upload again as it ends.

**Cost.** One more call for each server that was passed over. One that is out of reach at the release still waits.

**Test.** `Space.ItComesBackFromAServerThatWasTooSlowForALargeUpload`.
