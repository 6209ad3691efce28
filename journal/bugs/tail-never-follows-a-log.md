# `tail -F` never showed a new line

**Found by** the independent check of a studio's work.

**Symptom.** A log that was growing looked stuck.

**Cause.** `tail` keeps its old descriptor while `st_ino` is the same, and that stayed at the old version.

**Partly fixed.** Opening a version extends older open ones whose bytes it starts with. An appender shares its own
mount's readers' inode. An open file keeps its bytes, so that cannot serve a log that is started afresh with `>`, or one
whose follower has read this machine's lines at offsets where the log has another's. If a thread opens such a file again while
it is reading the older version, the newer gets another `st_ino` on that mount, and `tail` changes over. Locked files are left
out, since SQLite and lock files compare those numbers.

`tail` opens the name again only once its descriptor has been still for 5 s, so it misses other machines' lines for as long as
a writer that shares its inode keeps writing. Giving appenders an inode of their own would stop plain `tail -f` on the writer's
machine, and copying the others' lines into the draft would risk adding them twice. That has an expected failure.

**Cost.** Such an open compares hashes, and the last chunk. A followed file's inode number can change.

**Test.** `tests/system/test_mount_reading.py`.
