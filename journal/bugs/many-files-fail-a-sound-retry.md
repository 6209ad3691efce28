# A retry after many files failed needlessly, or missed a stamp

**Found by** the independent check of jobs.

**Symptom.** An attempt wrote a declared log, made a thousand files and failed. A retry that never looked at them failed too. One that made them again, and trusted a later stamp, succeeded without its lines.

**Cause.** A trail holds 8 KiB of paths. Beyond that, only the number of names that the retry changed was judged.

**Fix.** A trail also has the count of all its stamps, and the time in which they were changed. A retry that changes fewer names fails only if it has trusted one that bears such a time. Those figures stay when the servers have no room for the paths. Names that existed get room of their own, since a removed one has no time.

**Wrong guess.** An independent check showed that a removal after many others, and a stamp that is seen in a listing, were then missed. So the trail also names the folders of what did not fit. A retry that does little, and lists one or misses a name there, fails as before.

**Options that lost.** Digests of all the names, sent at the failure, would do nothing for a lost attempt. The time alone would fail the retry of a scene that was mended while its first attempt ran.

**Cost.** One commit a second, while a task with a declared log goes on changing names that do not fit.

**Test.** `test_so_does_one_that_ignores_more_files_than_a_trail_holds` in `tests/system/test_retried_logs.py`, and the two after it.
