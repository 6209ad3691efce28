# `tail -F` never showed a new line

**Found by** the independent check of a studio's work.

**Symptom.** A log that was growing looked stuck.

**Cause.** `tail` keeps its old descriptor while `st_ino` is the same, and that stayed at the old version.

**Fix.** Opening a version extends older open ones whose bytes it starts with. An appender shares its own
mount's readers' inode. An open file keeps its bytes, so that cannot serve a log that is started afresh with `>`, or one
whose follower has read this machine's lines at offsets where the log has another's. If a thread opens such a file again while
it is reading the older version, the newer gets another `st_ino` on that mount, and `tail` changes over. Locked files are left
out, since SQLite and lock files compare those numbers.

`tail` opens the name again only once its descriptor has been still for 5 s, so it missed other machines' lines for as long as
a writer that shares its inode kept writing. Now each merge copies those lines to the end of the draft, below the offset from which
lines are saved. Giving appenders an inode of their own would have stopped plain `tail -f` on the writer's machine.

A writer's lock used to put a merged log into its saved order, so the follower read on at an offset that meant something else. Now the
new lines are added at the end, unless the taker itself reads the log, as it does with `a+`. The followers of such a writer have
[inodes of their own](../kernel-turns.md#followers-of-a-log).

That still tore lines beside a `>>` writer, if a third process locked the log and read it through the follower's pages. No order serves both but the
saved one, so now the readers of every appender have their own inodes. A read at the end therefore costs a commit if there are unsaved lines. If
those cannot be saved the reader is given the draft, and gets `ESTALE` should another machine's lines then come first. A view for each handle
would have needed no commit, but cannot serve two readers that opened the log before its writer, since they share pages.
Two that opened it beside a writer that did not append still share its draft. If one would move lines under the other, its lock fails with `ESTALE`.

**Cost.** Such an open compares hashes, and the last chunk, as does each merge of a log that is being followed. A followed file's
inode number can change.

**Test.** `tests/system/test_mount_reading.py` and `test_mount_followers.py`.
