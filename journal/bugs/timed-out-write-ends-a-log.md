# One write that timed out ended a log for good

**Found by** the independent check of the clients.

**Symptom.** After an outage, every write through that descriptor still gave `EIO`.

**Cause.** The first append after a save needs the file's last chunk. Any failed write spoiled its draft.

**Fix.** On a workstation, an append that meets an outage and has added nothing only returns the error.

A shell also closes a copy of the descriptor after each command, and that close timed out in turn. So a `close` or `fsync` that meets
an outage now only returns the error too, and the lines go with the next save. A log that was written under a lock still fails.

At first only `>>` was spared, and not a log that is its writer's standard error.

**Cost.** None.

**Test.** `tests/system/test_mount_saves.py`.
