# A writer outside the mount's pid namespace is not seen to die

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** Its half-written file replaces the old version, marked *end unseen*.

**Cause.** Linux gives its requests the process id 0.

**Why it is open.** A fatal signal stays pending while the process closes its files, so Linux interrupts that FLUSH at once. A probe on Linux 7.3 counted such interruptions.

| Closer | Interrupted |
| --- | --- |
| Killed by SIGKILL or SIGTERM | 40 of 40 |
| Killed by SIGSEGV | 0 of 20 |
| A sound shell whose children keep ending | 141 of 2,000 |

So that sign misses crashes, and would drop good saves of a shell, which ignores errors at `close`. Refusing all such writers would fail every program beside a mount that runs in a container.

**Cost.** None.

**Test.** `test_a_writer_outside_the_mounts_pid_namespace_is_killed` in `tests/system/test_mount_hidden_ends.py`, which is expected to fail.
