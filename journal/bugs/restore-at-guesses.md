# `restore --at` guessed at times and moves

**Found by** an outside test of the ways to get data back.

**Symptom.** It counted `6s` from a client's wrong clock, and read `1w` as one o'clock in a military time zone. It removed a folder whose rename had been forgotten, and lost a hard link that had been moved.

**Cause.** It could not tell a name that came by a move from a new one, and took any recent name of a file for the end of its move.

**Fix.** A duration counts from the servers' time, and a number with one letter is a duration or is refused. The servers say which versions came by a move, and one with no known source stays. For changes made under 0.5.0, any new name may have come by such a move, and any that was saved while open may be a log. A tree's own retention does not count for them, since that release left no note of its sweeps.

A later test moved a subfolder to its parent's name. The restore then emptied it, since it was the directory to fill and its files were not in the past top. Another swapped the folder above a link, and the wrong directory was rewound. Both are now refused before anything changes: the first if any name of the past tree stood for the directory to fill, the second if any name up to the last link led elsewhere.

**Cost.** One more read for each directory that has changed.

**Test.** `tests/directory/remaking_test.cc` and `tests/system/test_snapshots.py`.
