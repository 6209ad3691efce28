# A draft in a folder that is revoked is in no history

**Found by** reading the known issues of release 0.3.0.

**Symptom.** The `close` failed, and the bytes were nowhere.

**Cause.** The draft went to the history of the next folder up only if its own had been removed.

**Fix.** It also does if its own has been revoked. A folder that this mount has removed remembers its parent, and the login's root
is always the last resort. If that root has been revoked too, the mount has no authority left with which to store anything.

**Cost.** None.

**Test.** `test_a_draft_is_kept_above_a_folder_that_has_been_revoked` in `tests/system/open_files.py`.
