# A save waited 12 s for hung disks

**Found by** the simulated test of hung disks.

**Symptom.** With one of several disks hung on two servers, a save waited until one had been given up.

**Cause.** Only new writes avoided a suspect disk.

**Fix.** A writer's call leaves its write behind once the disk is suspect and another has room, and the writer tries again. If the write ever ends, the audit finds the blob twice and keeps one.

**Still open.** The seal of an upload whose earlier chunks are on the hung disk waits. Its root could otherwise arrive after those chunks had been erased there.

**Cost.** A thread for each such write on a server with several disks.

**Test.** `Room.SavesGoRoundHungDisksAtOnce`.
