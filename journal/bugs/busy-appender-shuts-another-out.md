# An appender that never paused shut another machine's out

**Found by** the independent check of the mount.

**Symptom.** Two machines reopened and appended to one log in tight loops. One made 1,587 appends in 6 s, and a single close on the other took all
that time.

**Cause.** The loser of a race must look the name up and read the log before it tries again. The winner need not, so it always came first.

**Fix.** From its third loss on, an append claims the name for each try. Others wait for that try, for 1 s at most.

**Cost.** Two more commits for such a try.

**Test.** `test_an_appender_that_never_pauses_does_not_shut_another_out` in `tests/system/test_mount_logs.py`.
