# `rush` took a forged or revoked capability

**Found by** the independent check of the operator's tools.

**Symptom.** It rushed whichever job had that id. The caller still had to be a wrangler.

**Cause.** The call sends only the id.

**Fix.** The command and Python first have the servers check the capability.

**Cost.** One more call.

**Test.** `test_only_a_true_capability_rushes_a_job` in `tests/system/test_wrangling.py`.
