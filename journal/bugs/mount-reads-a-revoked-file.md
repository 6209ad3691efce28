# A mount read a revoked file through a draft of it

**Found by** the outside check of release 0.1.0.

**Symptom.** A write-only open and `ftruncate` made the file readable again.

**Cause.** An inode with a draft was not checked when it was opened.

**Fix.** The capability is checked while any of the draft's bytes come from the saved file.

**Cost.** None.

**Test.** `tests/system/test_mount_rules.py`.
