# Processes that wait for each other's locks wait for ever

**Found by** reading the project's own records.

**Symptom.** `F_SETLKW` never gave `EDEADLK`, even on one mount.

**Cause.** Linux looks for cycles only among the locks that it keeps itself.

**Fix.** Each wait is numbered by its time. A holder's answer to a recall carries the numbers of the waits ahead, and the server hands them to the waiter. A wait passes on only
numbers above its own, so exactly one process of a cycle hears its own and fails. The servers keep nothing. As in Linux, `flock` and open files' locks take no part.

**Cost.** A waiter looks ten times a second. A cycle takes about 3 s for each step between machines.

**Test.** `tests/system/test_mount_deadlocks.py`.
