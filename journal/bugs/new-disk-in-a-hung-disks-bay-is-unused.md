# A new disk in a hung disk's bay was never used

**Found by** the independent check of the disks in release 0.3.0.

**Symptom.** `wick disk add` said that the sound replacement had stopped answering.

**Cause.** The bay's thread waited for its calls to the old disk, which Linux cannot take back.

**Fix.** Once another file system is mounted there, the path gets a new bay, and the old one is left to its calls.

**Cost.** None.

**Test.** `Room.ANewDiskIsUsedInTheBayOfOneThatStillHangs`.
