# A script that had lost its lock still saved through `wick put` or `wick run`

**Found by** the independent check of the mount.

**Symptom.** A mount was paused, and another machine took its lock and updated a file. The first holder's `wick put` then undid that update, with status 0.

**Cause.** The fence is in the mount, and the command is a client of its own.

**Fix.** Before and after its work, such a command sends an `ioctl` to each file that it has inherited on a mount. The mount has that file's locks confirmed, and says whether the caller is fenced.

**Cost.** Up to two calls to the servers under a lock. A command that has inherited a file of a stopped mount waits 4 s at each end, and warns. It cannot fail then, since Linux does not show whether a FUSE file is locked.

**What remains.** A loss during the command is reported, and not prevented. That would need the servers to tie a job's changes to its submitter's lock.
A dead mount cannot say whether there was a lock, so the command goes on.
A command that inherits no such file asks nobody. Asking every mount would let a stranger's stuck one delay it, and opening the working folder counts as a listing in a job.

**Test.** `tests/system/test_commands_under_locks.py`.
