# A file that was renamed while open erased later appends

**Found by** a review of the fix for renamed logs.

**Symptom.** After `exec 4>t; echo header >&4; mv t log`, another machine appended to `log`. Closing descriptor 4 erased that line.

**Cause.** A writer's own rename takes effect only when its draft is published, and that save replaced whatever the name had by then.

**Fix.** The rename notes what the name has, and the save is conditional on that. If the name has a log that has grown since, those lines go
at the draft's end, and it goes on as a shared log. Publishing at the rename was rejected, since a killed writer would then leave half a frame.

**Wrong guesses.** At first the lines of the mount's own writers of the replaced file were kept too, which the random calls found. If there are any, the draft
now replaces the log as before. A log that had begun since the rename was joined to the draft too. The independent check of the fix showed that it may be
another machine's whole file, as from `> f 2>&1`. Its entry does not say, so the draft is then refused.

**Cost.** A lookup at such a rename, and in a job the close waits for a commit. Entries now say whether they were saved as logs, so the fix needs
upgraded servers. Such a file is published at its first close of any copy of a descriptor after the append.

**Test.** `test_nor_does_renaming_a_file_that_is_not_known_to_be_a_log` and the four after it, in `tests/system/open_files.py`.
