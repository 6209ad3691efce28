# A close undid another machine's `chmod`

**Found by** the independent check of the mount.

**Symptom.** A file that was open for writing elsewhere went back to its old mode.

**Cause.** Every save sent the mode that the file had at its open.

**Fix.** The servers keep the mode unless the writer has set one.

**Cost.** A new field in the logged step. Entries without it replay as before.

**Test.** `tests/system/test_mount_saves.py`.
