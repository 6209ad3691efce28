# A killed holder's lock published half a file that had been closed once

**Found by** the independent check of the mount.

**Symptom.** A program that was killed in a SQLite transaction replaced its output with a part, if a child had written there or a copy of the descriptor had been closed, as by numpy's `tofile`.

**Cause.** Linux closes the lock's file first. That unlock spared the dying holder's other files, but not those that counted as closed, which any copy's close brings about.

**Fix.** It spares those too, unless a living descendant of the holder has the file. One that nobody has is published by its own release.

**A wrong guess** was that it could spare them all. The independent check of that fix had a closed file stay with an idle fork, and the lock's next holder update the version before it.

**Cost.** Linux shows no descriptors of a dying process. So half a file is still published if both it and a child have that open, and a closed one stays back if only a daemon that it has left has it.
A second independent check found the same with a direct child, in 7 runs of 400, if the holder has threads: Linux probably gives the child to init before the last thread has closed the files.
The fix was kept, since the bug that it mends showed every time, in any program that is killed in a SQLite transaction after such a close.

**Test.** `test_a_killed_holders_lock_publishes_only_what_it_has_closed` in `tests/system/test_mount_ended_writers.py`.
