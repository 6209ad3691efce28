# On full disks a write hangs

**Found by** the independent check of the operator's tools.

**Symptom.** After a few dozen failed saves, a `write` waited for minutes, and outlasted SIGKILL.

**Cause.** The failed drafts held all the memory, and were tried again each second. The one server with room took their chunks, which counted as progress and started every writer's timeout again.

**Fix.** That is no progress while the last chunk failed to reach two. Counting only chunks that had reached two was tried first, and made a save over a slow link time out. A writer that waits for memory fails with `no_space` as soon as any draft's chunk is refused for room.

**Cost.** None.

**Test.** `Space.AWriterIsRefusedWhileDraftsThatFindNoRoomHoldAllTheMemory` in `tests/file/space_test.cc`.
