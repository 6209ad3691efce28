# A writer that had truncated a file got `ESTALE`, because the file had once been locked

**Found by** reading, in the independent check of the mount's fixes.

**Symptom.** While an earlier locker kept the file open, a later `>` lost its right to replace after its first `fsync`.

**Cause.** One flag said that locks had shared the file, for all its handles and for good.

**Fix.** That holds only for the handles that were open at the time.

**Cost.** None.

**Test.** `tests/system/test_mount_saves.py`.
