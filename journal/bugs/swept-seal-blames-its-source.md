# A seal whose copy had been swept said that its source was gone

**Found by** the independent check of the clients.

**Symptom.** A seal that was stopped while another ran in its folder gave `not_found`.

**Cause.** The other had removed its copy, and the error did not say which side was missing.

**Fix.** If the copy has gone, the error is `version_conflict`, and says so.

**Cost.** None.

**Test.** `test_a_seal_whose_copy_was_swept_does_not_blame_its_source` in `tests/system/test_unfinished_seals.py`.
