# Retiring a disk multiplied an appended file

**Found by** the independent check of the disks in release 0.3.0.

**Symptom.** A log of 17 MiB with 150 versions took up to 475 MiB afterwards.

**Cause.** Sixteen versions moved at once, and each drew a disk. Only the last copy of a chunk was remembered, and it was mostly
on another disk.

**Fix.** Chunks are remembered for each disk, from the moment that a version chooses it. A version goes where least must be
written.

**Cost.** None. The memory covers 64 GiB, so the versions of a larger file still share less after a move.

**Test.** `Room.VersionsStillShareTheirChunksAfterADiskHasRetired`.
