# Original data counted as a copy

**Found by** the project's own list of known issues.

**Symptom.** After `chmod -R`, `chown -R` or `cp -l`, or a kill during stamping, servers that were then rebooted waited for `wick recover`.

**Cause.** The stamp rested on its change time, which all of those move, and it was renewed in place, in two calls.

**Fix.** The stamp names its own time of birth, and each new one replaces the last by a rename. The old way remains for a file system that is full or keeps no times of birth.

**Wrong guesses.** Times of birth had been ruled out, since a copy over an existing file keeps them. That holds only for a file that lives long. Two stamps in turn would have outlasted a kill, but not `chown`.

**Cost.** One new inode each second. A backup that is restored in place passes for the original if it was made in the server's last second.

**Test.** `test_new_modes_and_hard_links_make_no_copy` and `test_nor_does_a_kill_while_the_data_is_being_stamped`, in `tests/system/test_restored_folders.py`.
