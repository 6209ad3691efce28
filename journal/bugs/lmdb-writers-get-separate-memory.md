# Two LMDB writers on one mount got separate copies of their shared memory

**Found by** the independent check of the mount.

**Symptom.** After both had waited for another machine, they used the same transaction numbers, and one's commits vanished.

**Cause.** That machine's save came between their opens, so they had two inodes, each with its own pages. Locks go by the stored number, and
both got the shared one.

**Fix.** Owners with different writable inodes exclude each other on a file that is used as memory. A mount hears of a mapping only when
Linux sends its pages, which is too late. So the holder says so when it is recalled, and the servers pass that on to the waiter.

**Cost.** The second process waits for the first, as on another machine. Two messages have a new field, which older programs ignore.

**Test.** `test_two_versions_of_shared_memory_on_one_mount_are_not_locked_at_once` in `tests/system/test_mount_locks.py`.
