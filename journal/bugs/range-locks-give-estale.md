# Writers of separately locked ranges got `ESTALE`

**Found by** the independent check of the mount and jobs.

**Symptom.** Three processes on each of two mounts had up to 33 errors in 15 s.

**Cause.** One process's lock refreshed the file, which stopped the record of written ranges. Another wrote before it was
started again, so its write could not be merged.

**Fix.** A refresh keeps that record going.

**Cost.** None.

**Test.** `tests/system/test_mount_lock_files.py`.
