# A listing under a lock lacks the outputs that were written under it

**Found by** the review of the limits and known issues of release 0.3.0.

**Symptom.** Frames that counted a folder's files under a lock got the same number.

**Cause.** Listings showed only what had been published.

**Fix.** A listing has the names of others' outputs that were written under a lock which the task holds. Only a look at one waits. Still open: a size from `fstat` of an appended log under a lock file is no offset. Failing on that call failed frames that ran bash's `echo >>`.

**Wrong guesses.** [Making the listing wait](../order-of-outputs.md) deadlocked Python's imports. A count needs only the names.

**Cost.** One more call for each listing under a lock, unless the folder is leased whole. `ls -l` there now waits for new outputs, as it did for those with an old version.

**Test.** The restored `test_frames_that_count_each_others_outputs_under_a_lock_get_each_number_once` and the next, in `tests/system/test_output_order.py`
