# A file stays unwritable after its other hard link has been removed

**Found by** the independent check of the mount.

**Symptom.** One job made a local `git clone` and another removed it. Writing or `chmod` of the originals then gave `EPERM` on every mount.

**Cause.** Nothing leads from one name of a file to the others, so a mount lowers the count only if it has seen them all. A file whose count is
above 1 is never changed in place.

**Fix.** [The servers count the names](../link-counts.md).

**Test.** `tests/system/test_hard_links.py`, and `test_mount_posix.py`.
