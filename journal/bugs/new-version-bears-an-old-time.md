# `make` kept a stale result, because a new version bore an old time

**Found by** the independent check of a studio's work and the independent check of the clients.

**Symptom.** What was built from the old version between the last write and the close looked newer than the new one. So
did everything, if the writer's clock was slow.

**Cause.** A version had the time of its last write, by its own machine's clock.

**Fix.** One that replaces another gets the time of its close. A mount that is more than 20 ms from the servers' clock uses theirs.

A declared output appears long after its close. So its task claims the name before the first change, and a recall tells it that
somebody has looked at the old version. The output then gets the time of its commit, during which the name is claimed again. If a file
that the task read has been edited since the last write, the output keeps that write's time. `make` then rebuilds it, and after it
whatever was built from the old version.

**Cost.** A mount's first write asks for the time, and it is asked again once a minute. A rewritten file's time changes at its close.
A task waits for one commit when it first changes an output that exists, and the first look at that name asks its processor, which
takes 2 s if that has died.

**Test.** `tests/system/test_mount_saves.py`.

**Wrong guesses.** Always giving the time of the task's end made the output look newer than a source that was edited meanwhile, and
changed times that the job had recorded. It was then argued that no one time is right if a source is edited and something is also built
from the old version. That is true, but an output that looks out of date is enough.

At first only files that were opened read-only counted as sources, so the new time hid an edit of a database, of a file that the task had
given a mode, or of a symlink or folder on the way. The independent check of the fix found that, and `tests/system/test_moved_outputs.py` has it.

Times that the job has set have [their own entry](moved-in-output-keeps-an-old-time.md).
