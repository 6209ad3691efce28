# A late pulse shuts a processor out

**Found by** the independent check of jobs.

**Symptom.** A processor crashed just after its start, and was started again. The dead boot's first pulse then arrived.
The living boot's jobs were lost, and it was refused until its next restart.

**Cause.** Boots have no order, so any that had not been seen was taken for the newer.

**Fix.** A boot replaces another only if it answers a call that the run service makes on hearing it.

**Cost.** One more handshake and round trip when a processor restarts.

**Test.** `Control.ALatePulseOfADeadBootDisturbsNobody`.
