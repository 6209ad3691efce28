# `make` kept a stale result, because a new version bore an old time

**Found by** the independent check of a studio's work and the independent check of the clients.

**Symptom.** What was built from the old version between the last write and the close looked newer than the new one. So
did everything, if the writer's clock was slow.

**Cause.** A version had the time of its last write, by its own machine's clock.

**Fix.** One that replaces another gets the time of its close, or of its job's end if it is a declared output. A mount
that is more than 20 ms from the servers' clock uses theirs.

**Cost.** A mount's first write asks for the time, and it is asked again once a minute. A rewritten file's time changes
at its close.

**Test.** `tests/system/test_mount_saves.py`.
