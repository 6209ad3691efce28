# `tail -F` never showed a new line

**Found by** the independent check of a studio's work.

**Symptom.** A log that was growing looked stuck.

**Cause.** `tail` keeps its old descriptor while `st_ino` is the same, and that stayed at the old version.

**Partly fixed.** Opening a version extends older open ones whose bytes it starts with. An appender shares its own
mount's readers' inode. A log that is started afresh with `>` is still not followed, since an open file keeps its bytes.
Nor is one that both this machine and another write, since the follower may have read this machine's lines at offsets
where the log has the other's. That has an expected failure.

**Cost.** Such an open compares hashes, and the last chunk.

**Test.** `tests/system/test_mount_reading.py`.
