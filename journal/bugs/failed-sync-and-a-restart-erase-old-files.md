# A failed sync and a restart erased old files

**Found by** the independent check of the disks in release 0.3.0.

**Symptom.** The servers' thin pool filled during a compaction. After restarts and a reboot, files that had had three good copies
were lost.

**Cause.** Linux keeps the pages that it could not write, marked clean, and the next sync succeeds. The next run replayed them as
records, and the compactor then removed the volume that had the real ones. The first scrub read the same pages. So did the check
that lets a third copy go, and the checks that let a move reuse chunks which a disk seemed to have.

**Fix.** A failed sync drops the file's pages. Replay, the first scrub after a start and a store's verification drop them before
they read. Whatever lets another copy go uses `Shelf::confirm`, which reads the device. The first scrub thus also finds and mends
what 0.3.0 had indexed wrongly.

**Cost.** A start empties Linux's cache of the volumes. Mending and giving way read the device, a chunk at a time.

**Test.** `ColdCopies.ACompactionWhoseSyncFailedIsNotTrustedAfterARestart`, `AStartFindsDamageThatTheCacheHides` and
`AThirdCopyDoesNotGiveWayToTwoThatAreSoundOnlyInTheCache`.
