# A lock left a ledger stale if it had an unsaved line

**Found by** the independent check of locks in release 0.3.0.

**Symptom.** Two machines handed out the same ticket number under a lock.

**Cause.** A lock refreshed only drafts with nothing unsaved.

**Fix.** Unsaved appends are first saved onto the newer version, as they are for the locked file itself.

**Cost.** Such a lock waits for that save.

**Test.** `tests/system/test_mount_lock_heirs.py`.
