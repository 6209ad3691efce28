# A moved file had no name after a recovery, and fsck was clean

**Found by** the independent check of the operator's tools in release 0.3.0.

**Symptom.** An old file that had once been removed and restored was moved to a group that went back. It was not in `/lost+found`.

**Cause.** Any entry for the file counted as its name, even one in history, or a copy.

**Fix.** Salvage and `fsck` compare references, not files. Each reference with no entry gets a name.

**Cost.** A copy that was made by a lost change now appears in `/lost+found` too.

**Test.** `HalfLostMoves.NeitherHistoryNorACopyStandsInForAFilesName`, in `tests/directory/half_lost_moves_test.cc`.
