# A revocation that is killed leaves a segment's name dead

**Found by** the test that cuts each command off at each of its packets.

**Symptom.** `wick cap revoke PATH` died after the object's server had revoked it. The name kept the old capability, so a second try was refused.

**Cause.** Only the caller hears the new capability, and it then stores that in the name.

**Fix.** None yet. Only the directory's server could finish such a revocation, and it would need the object's server to repeat its answer, which users' services
cannot.

**Cost.** None.

**Test.** `test_revoking_a_segment_by_its_name` in `tests/system/test_cut_wrangling.py`, which is expected to fail.
