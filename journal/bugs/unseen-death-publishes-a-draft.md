# A killed writer's file is published if the mount cannot see the death

**Found by** comparing the manual's exceptions with the promises.

**Symptom.** A writer was killed halfway, and its file replaced the old version on every machine.

**Cause.** The mount learns how a writer ended by looking at it as it closes the file. One that kept only a mapping closes nothing as it dies, one
outside the mount's pid namespace has no number there, and Linux hides a threaded program that is unreadable or another user's.

**Fix, for a mapping.** The claim that Linux shows nothing was wrong here. A dying process has its changed pages written back, and waits for that. So the mount
looks at the file's writers at each write from a mapping, and one that is exiting still has its exit code in `/proc`. A zombie does not count, since it may have unmapped the file long before.

Its test also found that others could read the old version just after such a writer had ended well. The release withdrew the version of the last close before
it saved the mapping's pages. It now replaces that version.

**Fix, by a pidfd.** From 6.15 on, Linux gives the holder of a pidfd the exit status of any process that its parent has collected. So the release waits up to 1 s for that of a
threaded writer that the mount may not inspect. A writer is also watched once it has been seen with the mapping after its last changed pages had come. It counts as killed if it is
dead at the release. That is wrong for one that is killed just after unmapping no changed pages, whose file then goes into the history.

**What cannot be seen.**

- A request from outside the mount's pid namespace has the process id 0. A fatal signal that is still queued should interrupt its FLUSH, but so does any signal that a sound program handles, so that was not built.
- A child that has only inherited a mapping is not known to the mount at all.

Holding back every such file would lose the work of writers that end well, and tracing writers blocked debuggers and set-user-id programs, so [the five rules](../five-rules.md) dropped it.
These files are published, as a local disk keeps them, and their entries say *end unseen*. In a job, the task's outcome decides for a mapped file.

**Cost.** One look in `/proc` for each writer, up to eight, at each write from a mapping.

**Test.** `tests/system/test_silent_writers.py` and `test_mount_hidden_ends.py`, in which the case of the pid namespace is expected to fail.
