# In an outage, killing one process fails others' calls

**Found by** the outside check of release 0.1.0.

**Symptom.** The waiting calls of a mount get `EIO` early. A kill at the wrong instant can also deadlock a mount.

**Cause.** Linux queues the killed process behind a lock that another's call holds, where no signal reaches it, and does
not say which call that is.

**Open.** No fix was tried. Ending the holder's call is the only way to let the killed process go, which the manual
promises. The deadlock was not reproduced.

**Cost.** None.

**Test.** An expected failure in `tests/system/test_mount_paths.py`.
