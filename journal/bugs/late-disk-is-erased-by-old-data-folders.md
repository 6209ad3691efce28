# Old data folders erased the files on a disk that was mounted late

**Found by** a review of the fix for disks that are there at the start.

**Symptom.** All data folders went back to a snapshot, and the servers started before their further disks were mounted. They then erased every file that had been saved since.

**Cause.** A disk's record of the log's progress was read only at the start, and the log soon overtook it.

**Fix.** A disk also keeps each group's latest point, and shows them as a client does. No file on it is erased until every group has accepted them. One that is missing stops the cluster for the operator.

**Wrong guesses.** Having the server distrust its log when the disk comes is not enough. It recovers from the others, which are as old, before their disks come.

**Cost.** One call a second from a disk that is being written, and one to each group when a disk is taken into use.

**Test.** `ColdCopies.NorOnThoseThatAreMountedLateOrOnlyAtTheNextStart`.
