# Old data folders erased newer files from disks that were current

**Found by** the independent check of the operator's tools after release 0.3.0.

**Symptom.** Every server's data folder went back to a snapshot, and ran for 75 s before a witness called. With the right folders
back, all files saved since the snapshot were lost.

**Cause.** The old catalogues did not list those files, so the audits erased them. Nothing on a further disk said how far the log
had got.

**Fix.** Each further disk records the log's progress whenever its contents have changed. A server reads that before it opens its
log, as one more witness.

**Wrong guesses.** That a disk could speak up once it had been opened. A member that has recovered no longer doubts its data, and
that can take only milliseconds. So a disk that is mounted after the start, or takes over 3 s to answer, is still no witness.

**Cost.** One more sync a second on a disk that is being written. A hung disk delays a start by 3 s.

**Test.** `ColdCopies.OldDataFoldersEraseNothingOnDisksThatAreCurrent`.
