# A scrub read a log once for each append

**Found by** the independent check of the disks in release 0.3.0.

**Symptom.** A log of 30 MiB with 1,000 appended lines took 30 GB of scrubbing.

**Cause.** The scrub walked versions, which share their chunks.

**Fix.** A pass remembers which full chunks it has found sound. Mending and giving way remember that for 5 s.

**Cost.** One bit for each 256 KiB during a pass.

**Test.** `Room.AScrubReadsASharedChunkOnce`.
