# Counts of hard links stayed wrong after a recovery

**Found by** the independent check of the operator's tools in release 0.3.0.

**Symptom.** `st_nlink` was 3 for two names, 2 for three, or differed between one file's names.

**Cause.** Salvage did not look at link sets.

**Fix.** It compares each set with the entries that say that they are in it, and joins the names of one file and serial.
`fsck` reports a set that disagrees with its entries.

**Cost.** One more listing of all names for each group after a recovery, and up to four if links need mending. A name in a sealed
directory that is in no set cannot join one.

**Test.** `HalfLostMoves.CountsOfHardLinksAreExactAgain`, in `tests/directory/half_lost_moves_test.cc`.
