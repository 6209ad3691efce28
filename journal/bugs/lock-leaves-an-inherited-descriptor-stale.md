# A lock left an inherited descriptor stale

**Found by** the independent check of locks in release 0.3.0.

**Symptom.** Six locked increments gave 1, as in `exec 3<>f; flock l cmd`.

**Cause.** A lock refreshed only the files that its takers had opened or written themselves.

**Fix.** The mount [asks who has a file](../who-holds-a-lock.md) when the lock is taken. Mappings count too.

**Cost.** One look in `/proc` for each lock, while another process is writing a file on the mount.

**Test.** `tests/system/test_mount_lock_heirs.py`.
