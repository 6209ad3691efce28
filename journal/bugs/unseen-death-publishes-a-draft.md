# A killed writer's file is published if the mount cannot see the death

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** A writer was killed halfway, and its file replaced the old version on every machine.

**Cause.** The mount learns how a writer ended by looking at it as it closes the file. One that kept only a mapping closes nothing as it dies, one
outside the mount's pid namespace has no number there, and Linux hides a threaded program that is unreadable or another user's.

**Open.** Tracing writers covered the mapping, but blocked debuggers and set-user-id programs, and [the five rules](../five-rules.md) dropped it.
Holding back every such file would lose the work of writers that end well. In a job, the task's outcome decides for a mapped file.

**Test.** `test_a_killed_writer_with_only_a_mapping_leaves_the_old_version` and `test_so_does_one_outside_the_mounts_pid_namespace` in
`tests/system/test_mount_known_issues.py`, which are expected to fail. The threaded case has none.
