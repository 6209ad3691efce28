# A holder that has lost its lock still reads from Linux's cache

**Found by** the independent check of the mount.

**Symptom.** After a cut of 3 s, a SQLite connection's commit failed, rightly. Its later queries showed a neighbour's uncommitted row, or said that the database was malformed. The stored file stayed sound.

**Cause.** Its unlock fails too, so SQLite thinks that it still has the lock. The mount refuses its calls, but Linux answers reads from the pages that sound processes have filled, with no call.

**Why it is open.** Neither option was built.

| Option | Why not |
| --- | --- |
| Give later openers another inode | Neighbours that have the file open already go on sharing its pages, and those are the usual ones |
| Let the unlock succeed, so that the next lock fails | An unlock's error is how a program learns that its writes were not published |

**Test.** `test_a_lost_locks_holder_cannot_read_the_next_holders_draft` in `tests/system/test_known_mount_bugs.py`, which is expected to fail.
