# A job's earlier descriptor brought a file's old bytes back

**Found by** reading `Drafts::adopt` for a crash like that of the rename of an output.

**Symptom.** A job opened its declared output for reading, rewrote it, and then set the mode or time through the first descriptor. The
task succeeded, and the output had its old bytes. An append through `/proc/self/fd` did the same to any file of a job.

**Cause.** A writer that finds a reader gets a new inode. The change made a second held draft of the old one, and the outputs' batch kept
whichever came first. The append was queued under a claim, which checks conditions against entries that lack the queued versions.

**Fix.** The mode or time goes to the version that is being written. Two held drafts at one name fail the task, and both go into the
history. A draft that builds on an older version than a queued one is saved by itself, and so is merged.

**Cost.** That save waits for the queue.

**Test.** `tests/system/test_old_versions_in_jobs.py`.

**Wrong guesses.** Neither `adopt` nor `end_queued` drops a draft that has a writer. A spoiled inode is never adopted, since lookups pass
it over. Five threads that renamed, reopened and changed outputs at random, in some thirty jobs, crashed nothing.
