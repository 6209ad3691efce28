# A `> log 2>&1` failed, or overwrote lines, after another machine's append

**Found by** the independent check of the mount.

**Symptom.** If the log was being read on its own machine, its writer got `ESTALE` for all later lines. If that writer took any lock, it overwrote the other machine's lines instead.

**Cause.** Its descriptor has no `O_APPEND`, so a write [counts as an append](standard-error-undoes-a-rotation.md) only if it is at the draft's end. But the mount moved that end, to show a reader the other
machine's lines or to bring a lock's taker up to date.

**Fix.** It does neither for a log that is only open in that way. A follower gets only its own machine's lines until it opens the name again, as `tail -F` does after a pause. It then finds the log replaced, and starts from the top.

**An option that lost** was to move such writes to the end. Linux would have had each one in the wrong page until it was told, so a follower could have read zeros at any line.

**Still open** if the log itself is locked, since that taker must see the latest version.

**Cost.** `tail -F` repeats the log once.

**Test.** `test_nor_does_it_if_it_is_being_read_or_its_writer_takes_a_lock` in `tests/system/open_files.py`. The open case is in `test_known_mount_bugs.py`.
