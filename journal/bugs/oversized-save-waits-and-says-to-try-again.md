# A save that fitted no disk waited, and said to try again

**Found by** the simulated test of room.

**Symptom.** It took 30 s to fail, with "try again soon".

**Cause.** The server waited for young third copies to give way, without asking whether that could be enough.

**Fix.** A seal that brings more than the largest disk holds is refused at once. A writer whose time runs out says that the file must fit on one disk.

**Still open.** A file that is streamed can still wait for copies that are under 30 s old. Its size would be no proof that it cannot fit, since holes and equal chunks take no room.
Those copies cannot go sooner, because a group accepts their receipts for that long. Raising the horizon early was weighed, but would fail sound saves whose commits are slow.

**Cost.** None.

**Test.** `Room.ASaveThatIsLargerThanEveryDiskIsRefusedAtOnce`, and `SoIsOneThatIsStreamed`, which is expected to fail.
