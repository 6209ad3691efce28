# A holder that had lost its lock emptied the next holder's file

**Found by** the outside check's rule `duels`, in a long run on five servers. The independent check of the promises then showed it in 14 of 56 tries, and in 5 of 32 on 0.3.0.

**Symptom.** A lock's holder rewrote a file twice, and was cut off just after the first close. The next holder saved that file. The first one's second open then succeeded, its write failed, and its close published an empty file.

**Cause.** A change is checked against lost locks as it starts, and a loss fences the drafts that have changed. This open waited for the last close's release in between, and truncated afterwards.

**Fix.** An open checks again just before it truncates. The finder's script then showed none in 40. Removals, renames, appends and `truncate` had held in 72 tries, and are unchanged.

**Cost.** None.

**Test.** `test_a_truncation_that_waited_while_the_lock_was_lost_is_refused` in `tests/system/test_mount_lock_files.py`. Each of its five rounds shows the bug about every other time,
since the end of the wait races with the news of the loss.

**Wrong guess.** Python's `mmap` seemed a way to put the release off, but it keeps a descriptor, whose close then waits instead.
