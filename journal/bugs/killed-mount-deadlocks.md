# A mount that is killed at the wrong instant never ends

**Found by** the outside check of release 0.1.0, by reading. It has since been staged.

**Symptom.** After SIGKILL, `wick mount` stays, and calls on the folder hang instead of giving `ENOTCONN`. `umount -f` ends it.

**Cause.** A thread that has Linux drop a page or a name waits, unkillably, for a lock that a request in hand holds. The
thread keeps the connection open, and the thread that would have answered is dead.

**Fix.** A second process shares the connection, and Linux signals it when the serving thread ends. It fails every request until the
mount has gone. It does not know which requests were in hand, so it answers every number, outwards from the latest that the mount had read.

**Other designs.** The dropping thread could have its own table of descriptors and a clone of the connection. A kill would then end the requests in
hand, but the reader's next request takes the lock again and nobody reads it. Aborting the connection needs root or `fusectl`. If the second process
sent the notices, each would cost a further trip, and killing it would hang in the same way.

**Still open** if both are killed at once, as with their cgroup. The second has a name and a session of its own, so a kill by name or group misses it.
Another machine's change to a name can no longer bring it about, since [Linux keeps no names](../names-in-linux.md). Linux's own timeout for requests would also end every long wait for a lock.

**Cost.** One idle process for each of a workstation's mounts.

**Test.** `test_a_mount_that_is_killed_in_an_outage_ends` in `tests/system/test_mount_paths.py`.
