# A listing under a lock lacks the outputs that were written under it

**Found by** the review of the limits and known issues of release 0.3.0.

**Symptom.** Frames that counted a folder's files under a lock got the same number.

**Cause.** Listings showed only what had been published.

**Fix.** An intent carries its output's attributes. A task that holds one of its locks lists the name, and can `stat` it at once. Only an open waits.

**Cost.** One more call for a listing under a lock, unless the whole folder is cached.

**Wrong guesses.** Two fixes were built and undone.

| Option | What happened |
| --- | --- |
| [The listing waits](../order-of-outputs.md) | Python's imports deadlocked |
| The listing has the coming names, and only a look at one waits | Counts were right. But an independent check had three frames run `ls -l` under the lock. Each waited for the others' outputs, and two failed after 62 s instead of all succeeding in 2 |

**Open.** Only the mount of a task with declared outputs knows which locks it holds, so other listers still lack the names. So does a task that has written under a lock and has no more outputs there,
since an independent check showed that such frames deadlocked at `cat v/*`. A size from `fstat` of an appended log under a lock file is no offset either.
Failing on that call failed frames that ran bash's `echo >>`.

**Test.** `test_frames_that_count_each_others_outputs_under_a_lock_get_each_number_once` in `tests/system/test_output_order.py`, and the four after it.
