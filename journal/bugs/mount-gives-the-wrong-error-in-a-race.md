# An open during a revocation gave `EACCES`, and a slow rename `ESTALE`

**Found by** the independent check of clients' records.

**Symptom.** Both calls should have gone through, or given `EIO`.

**Cause.** The open had looked up the old capability. The rename's one repeat came after its lookups had used up the
timeout, and was taken for a new call.

**Fix.** Such an open is repeated, and time spent in lookups no longer counts. The rename was not reproduced, so that
part rests on reading.

**Cost.** None.

**Test.** `tests/system/test_mount_reading.py` for the open.
