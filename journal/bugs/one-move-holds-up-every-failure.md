# One moved file kept every failed task from ending

**Found by** random calls in a job with declared outputs, whose processes were killed at random. Its first seed never ended. From then on no task in the cluster that failed or was killed did either. 0.4.0 has the same code.

**Cause.** The task had moved `d/f` onto an output. Then `d` was made again, in another group, with a new `f`. Its fence tried to put the old file back there, by a transaction that was rightly refused, and then dropped the move's record.
But a refusal returns before the transaction's parts are let go, so the record was still held. The fence failed as busy, and each new try began with the same transaction. The queue raises fences in one batch at a time.

**Fix.** Dropping the record waits for the hold, as other changes do.

**What remains.** Any other move that can never be put back would hold up all failures in the same way. None is known.
