# After a failed sync of the log, later changes were lost at a reboot

**Found by** the independent check of the disks in release 0.3.0.

**Symptom.** A log's sync failed with `ENOSPC`, and the servers were restarted on sound disks. At the next reboot every log was
set aside, with all that had been acknowledged since.

**Cause.** The next run read the failed frame from Linux's cache, and logged more behind it. The device had a hole there.

**Fix.** A failed append is cut off, whatever its error. A start reads the log from the cache and from the device, and writes
again what only the cache has. That also fills a hole that 0.3.0 has left, if the machine has not been rebooted.

**Wrong guesses.** That dropping the pages would do. After many failed writes to one range, ext4 gave `EIO` for it, though the
pool had room again, and no server could start. Cutting the file off ends that state. The next try then writes no zeros ahead, or
it would never fit on a full disk.

**Cost.** A start reads the log twice.

**Test.** `LogOnDisk.AFrameWhoseSyncFailedLeavesNoHoleBeforeLaterOnes` and `AHoleThatTheCacheStillHidesIsFilledFromIt`.
