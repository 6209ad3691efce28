# In an outage, killing one process fails others' calls

**Found by** the outside check of release 0.1.0, and by CI for calls on other mounts.

**Symptom.** The waiting calls of a mount get `EIO` early. In CI, a kill in one test failed a call in another's cluster.

**Cause.** Linux queues the killed process behind a lock that another's call holds, where no signal reaches it, and does
not say which call that is. So the stalled calls give way. They did so for any killed sleeper on the machine.

**Fix.** A sleeper counts only if it has lately asked this mount about a name, or its system call names a path or starts
from a place in this mount. Where Linux hides the call, its working directory and descriptors decide.

**Open.** A sleeper of the same mount still fails the stalled calls. Only an answer frees Linux's lock, and the one answer
that Linux hides from the caller is a first `ESTALE`. That was [tried](../mount-freshness.md): the repeat takes the lock again
before the sleeper has woken. The other choice is a process that cannot be killed for the whole timeout.

**Cost.** A killed process that came by a symlink, and asked the mount nothing on its way, waits until the call ahead ends.

**Test.** `tests/system/test_mount_paths.py`, with an expected failure for the same mount.
