# A rename by a restricted holder narrowed the entry for good

**Found by** the outside check of release 0.1.0.

**Symptom.** After a colleague with `rw` had renamed a file, its owner could no longer revoke or destroy it.

**Cause.** Every rename stored the entry with only the caller's rights.

**Fix.** A rename within one directory keeps the entry. A move that narrows it leaves the full one in the source's
history.

**Cost.** Such a move adds a version to the history.

**Test.** `tests/directory/rights_test.cc`.
