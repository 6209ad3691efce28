# The dashboard showed one frame's log under another's title, and missed a drained pool

**Found by** the outside check of release 0.1.0.

**Symptom.** A slow reply was shown under whatever had been chosen since. With every processor drained and work queued, the
page said that all was well.

**Cause.** Replies were not matched to the present choice, and no rule looked at work that no processor can take.

**Fix.** A reply for an earlier choice is dropped, and such work is listed as a trouble.

**Cost.** None.

**Test.** `tests/system/test_dashboard_search.py`.
