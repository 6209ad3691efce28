# A save waited 12 s for hung disks

**Found by** the simulated test of hung disks.

**Symptom.** With one of several disks hung on two servers, a save waited until one had been given up.

**Cause.** Only new writes avoided a suspect disk.

**Fix.** A writer's call leaves its write behind once the disk is suspect and another has room, and the writer tries again. If the write ever ends, the audit finds the blob twice and keeps one.

The seal of an upload whose earlier chunks were on the hung disk still waited, for 11.2 s. Up to 16 MiB it is now refused, and the writer sends its spare chunks again. A root that was left behind may yet arrive, so
its chunks are not erased until that write has ended. The refusal is `unavailable`, so a writer with no spares just keeps trying.

**Still open.** A larger upload waits, since its writer has not kept the bytes.

**Cost.** A thread for each such write on a server with several disks.

**Test.** `Room.SavesGoRoundHungDisksAtOnce` and `SoDoThoseWhoseEarlierChunksAreOnThem`. `SoDoLargeOnes` is expected to fail.
