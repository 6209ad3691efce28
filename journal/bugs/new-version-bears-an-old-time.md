# `make` kept a stale result, because a new version bore an old time

**Found by** the independent check of a studio's work and the independent check of the clients.

**Symptom.** What was built from the old version between the last write and the close looked newer than the new one. So
did everything, if the writer's clock was slow.

**Cause.** A version had the time of its last write, by its own machine's clock.

**Partly fixed.** One that replaces another gets the time of its close. A mount that is more than 20 ms from the
servers' clock uses theirs. A declared output keeps the time of its last write. Giving it the time of its task's end was
tried and undone: it then looked newer than a source that was edited while the task ran, which is the same bug the other
way round. No one time can be right: if a source is edited after the output's last write, and something is then built from
the old output, the new one must be older than the first and newer than the second. The task's mount sees neither event.

**Cost.** A mount's first write asks for the time, and it is asked again once a minute. A rewritten file's time changes
at its close.

**Test.** `tests/system/test_mount_saves.py`, with an expected failure for declared outputs.
