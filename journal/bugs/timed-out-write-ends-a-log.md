# One write that timed out ended a log for good

**Found by** the independent check of the clients.

**Symptom.** After an outage, every write through that descriptor still gave `EIO`.

**Cause.** The first append after a save needs the file's last chunk. Any failed write spoiled its draft.

**Fix.** On a workstation, an append that meets an outage and has added nothing only returns the error.

**Still open.** A shell also closes a copy of the descriptor after each command. That close times out in turn, and spoils the log.
Every write still gets its error. It has an expected failure.

**Cost.** None.

**Test.** `tests/system/test_mount_saves.py`.
