# Removed volumes counted as copies

**Found by** the independent check of the disks in release 0.3.0.

**Symptom.** After `rm -r` of a running server's volumes, scrub, `fsck` and status were clean, and new saves were acknowledged
into the removed files.

**Cause.** The server kept the volumes open, and nothing checked their names. The log had the same fault.

**Fix.** Every sync fails unless the file's name still leads to it. Every 10 s, and at the end of a scrub, a shelf compares its
folder with the volumes that it knows. If any has gone, come or been replaced, it opens the disk again, and the server begins a
new run.

**Cost.** Two `statx` calls for each sync, and a listing of each disk's volumes every 10 s.

**Test.** `ColdCopies.AScrubFindsVolumesThatWereRemovedWhileInUse`, `AnIdleServerFindsThemByItself` and
`DiskTest.AFileThatHasLostItsNameCannotBeSynced`.
