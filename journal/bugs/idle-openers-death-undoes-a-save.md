# An idle process delayed a finished save, and its death undid it

**Found by** the independent check of an artist's use of the mount.

**Symptoms.** After `cp new f`, other machines read the old file while another program had it open for update. If that was killed, so did this machine. The same befell a file that
Python had written, closed and renamed while its pool's workers, forked in between, still had the descriptor.

**Cause.** A draft waited for its last release, and any holder's death counted until then.

**Fix.** The rule for a lone truncation now covers every change: a draft is published at the release of the last handle that has changed it. A rename publishes a file that its writers have closed,
as another machine's rename already did. And after a writer's close, the death of a fork that never wrote does not count.

**What remains.** A new file still waits for an idle opener, as the independent check of the mount found. Its creator's close cannot be told from that of `mkstemp`, whose file another open is
about to fill, and the change was not tried. Without a rename, other machines still wait for such workers. An inherited descriptor may be meant for a child that has yet to write.

**Cost.** A job's close waits for a commit if another program has the file open. A closed header is published if the fork that was to add the rest dies before its first write, which has an expected failure.
Counting only crashes would mend a part of that. But a pool's worker that crashed on a later shot would then undo every file that it had inherited, long after their closes had succeeded.

**A wrong guess** was that any such heir is idle. The independent check of the fix had a header published whose body a subshell was to write. Neither rule for heirs now holds for a standard output, or while a writer has the file.

**Tests.** `test_so_does_any_change_that_has_been_closed` and `test_a_closed_file_outlives_a_worker_that_was_forked_while_it_was_open` in `tests/system/open_files.py`.
