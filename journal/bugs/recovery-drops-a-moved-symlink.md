# A moved symlink or link vanished in a recovery

**Found by** the independent check of the operator's tools in release 0.3.0.

**Symptom.** An old symlink and an old link were moved to a group that went back. They were then nowhere, and `fsck` was clean.

**Cause.** They are nothing but their entries, and a move left no trace at its source.

**Fix.** The source keeps a copy. Salvage puts it in `/lost+found` if no entry has its serial.

**Cost.** One record for each such move between groups, for as long as history. A move that is older than that, or was made before
protocol 5, has no copy. A recovery may bring back one that was moved and then removed and forgotten.

**Test.** `HalfLostMoves.SymlinksAndLinksAreShelteredOnlyIfTheyAreLost`, in `tests/directory/half_lost_moves_test.cc`.
