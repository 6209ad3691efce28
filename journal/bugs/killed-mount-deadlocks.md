# A mount that is killed at the wrong instant never ends

**Found by** the outside check of release 0.1.0, by reading. It has since been staged.

**Symptom.** After SIGKILL, `wick mount` stays, and calls on the folder hang instead of giving `ENOTCONN`. `umount -f` ends it.

**Cause.** A thread that has Linux drop a page or a name waits, unkillably, for a lock that a request in hand holds. The
thread keeps the connection open, and the thread that would have answered is dead.

**Open.** Two designs were weighed, and neither was built. The dropping thread could have its own table of descriptors and a
clone of the connection. A kill would then end the requests in hand, but the reader's next request takes the lock again and
nobody reads it. A second process could abort the connection, but without root that needs `fusectl`, and whatever kills `wick`
by name or by cgroup kills it too.

**Cost.** None.

**Test.** An expected failure in `tests/system/test_mount_paths.py`.
