# A backup brought a revoked hard link back

**Found by** the independent check of the operator's tools.

**Symptom.** `wick export` wrote a revoked name as a hard link to a working one, with status 0, so it worked again after an import.

**Cause.** Since backups keep hard links, two names counted as one file if they had the same object and serial.

**Fix.** They must also give the same capability for reading. Any other name is read by itself, and reported if that fails.

**Cost.** None.

**Test.** `test_a_backup_leaves_a_revoked_hard_link_out`, in `tests/system/test_copies.py`.
