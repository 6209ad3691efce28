# An update that follows a stamp undoes a declared output

**Found by** the review of the limits and known issues of release 0.3.0.

**Symptom.** A task wrote its output and a stamp. A script saw the stamp, read the old version, and saved its update after the task's end. The task's write was gone, and both had status 0.

**Cause.** Only locks in the name space were known to pass a turn.

**Fix.** Mounts hear of every intent on an old version, and note who gets its bytes: the reader, and those of its ancestors that take its standard output. Their overwrite of a later version gets `EIO`, once.

**Wrong guess.** The first fix counted the reader's whole process group. An independent check showed that a `grep -r` beside a running task then failed that script's unrelated `cp`, and it was undone.
A search and an update make the same calls, but only an update's bytes come back to the script. A reader that has a folder open counts as a search even then.
A test's driver was then refused when it reset a file that an earlier command had printed. So a command whose own output is captured is not.

**Option that lost.** The reader could wait for the task, or be given the new version. But viewers would wait for renders, a task that waits for its reader would deadlock, and failed work would be seen.

**Open.** Bytes that travel by a copy or by another machine are not followed, nor is an overwrite that removes the name first. Finding an output missing cannot be told from waiting for it.
A file that was opened before the task's end fails at its `close`, which shells ignore.

**Cost.** An output's old version is not cached once its task has written it and changed something else. A job with a network waits for one commit when it closes an output.

**Test.** `tests/system/test_output_turns.py`, which also guards the search and has an expected failure for the missing output.
