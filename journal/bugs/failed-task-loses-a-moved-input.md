# `mv in out` and a failure left neither name

**Found by** the independent check of the mount, as a lead.

**Symptom.** A task moved an existing file onto its declared output and then failed. The file was only in the history, and every retry
failed for want of it.

**Cause.** The old name was removed at once, while the new one waited for the task's success.

**Fix.** A task whose outputs are dropped gives the file its old name back, with its mode, time and inode number. It does not if it made the
file itself, has moved it on, or the name has been used again.

A lost processor could not do that, so now [the servers do](../what-an-attempt-leaves.md), when they fence the attempt. A spawned process with
outputs has a fence for the same purpose.

**Cost.** One more lookup for such a move, and a call after a failure.

**Test.** `tests/system/test_moved_outputs.py` and `tests/system/test_lost_attempts.py`.

**Wrong guesses.** Holding the removal back with the output would cover a lost processor. But two tasks could then both take one file from a
queue with `mv`, and both succeed. A pending version at the old name, which the servers name when its holder is silent, was weighed and not built.
They would do so after any 2 s of silence, while the task goes on and may succeed, so the file could be taken twice. The record was also thought to belong at the run server.
