# `wick changes` listed a move after a later save

**Found by** an outside check of a record of calls.

**Symptom.** After a rename into another group's folder, a marker that was saved next could be listed before the move.

**Cause.** The caller is answered once the move is decided, and the old name's removal gets its version only when it is finished.

**Fix.** The removal also gets a version and a time when it is held, and is listed by those. The time orders it among other folders, which the first fix had missed. No reader sees the folder in between. Finishing before the answer would have cost every such move a commit's wait.

**Cost.** About 20 bytes in the record. The versions that a listing shows need not rise from one name to the next.

**Test.** `test_a_move_is_listed_before_what_followed_it` in `tests/system/test_changes.py`. The simulator did not meet the race.
