# A service that moves to a newer instance loses acknowledged state

**Found by** the independent check of the core and its clients.

**Symptom.** The manual's licence counter lost 45 of 957 seats over three moves, with no fault.

**Cause.** The older instance released its port before its handlers had ended, so up to 32 of them rewrote the ledger beside the successor.

**Fix.** It releases the port afterwards, and until then tells the locate leader that it is finishing, which keeps the successor waiting. Time in which the servers do not answer is not counted. At first it was, and the independent check of this fix lost an update by pausing them. A bound on that wait was considered, but past it the loss would be back. A paused instance cannot say anything, so the example also takes a lock, whose fence stops its late writes.

**Cost.** A move waits for the slowest handler. One that hangs keeps the service down, with an error that says so, until its program is killed.

**Since 0.5.0** the wait is bounded, and [a fence](../replacing-an-instance.md) follows it. That entry names the tests.
