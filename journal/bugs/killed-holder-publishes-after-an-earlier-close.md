# A killed holder's lock published half a file that had been closed once

**Found by** the independent check of the mount.

**Symptom.** A program that was killed in a SQLite transaction replaced its output with a part, if a child had written there or a copy of the descriptor had been closed, as by numpy's `tofile`.

**Cause.** Linux closes the lock's file first. That unlock spared the dying holder's other files, but not those that counted as closed, which any copy's close brings about.

**Fix.** It spares them all. One that was closed for good is published by its own release.

**Cost.** A killed holder's closed file waits for any idle fork that has inherited it, as it would with no lock.

**Test.** `test_a_killed_holders_lock_publishes_only_what_it_has_closed` in `tests/system/test_mount_ended_writers.py`.
