# A recovery left folders within each other, with no path to their old files

**Found by** the independent check of the operator's tools in release 0.3.0.

**Symptom.** Two moves turned a tree inside out, and a recovery took back only the first. None of four old files had a path.

**Cause.** Salvage checked that each directory had a home in its parent, but not that its parents led to the root.

**Fix.** Salvage climbs from each directory whose parent is in another group. One directory of a loop moves to `/lost+found`.

**Cost.** One climb for each such directory, after a recovery.

**Test.** `HalfLostMoves.ALoopOfDirectoriesGetsOnePath`, in `tests/directory/half_lost_moves_test.cc`.
