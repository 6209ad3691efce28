# The mount says `EIO` both for a failure and for an unknown outcome

**Found by** the outside check of release 0.1.0.

**Symptom.** A program cannot tell that a change certainly was not made.

**Cause.** Every failure to reach the servers maps to one number.

**Open.** No fix was tried. Most such calls fail in the lookup before the change, so every read in an outage would need
another number too. The manual of 0.1.0 promises `EIO` there, and the fault checks accept nothing else. Taking `EIO` as
"may have happened" is always safe.

**Cost.** None.

**Test.** An expected failure in `tests/system/test_mount_paths.py`.
