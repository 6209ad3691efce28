# A job with `--memory` could not seal or execute a `memfd`

**Found by** the independent check of jobs.

**Symptom.** Without a cgroup it got `ENOSYS` or `ETXTBSY`, where 0.3.0 had worked.

**Cause.** [An earlier fix](memfd-in-a-socket-escapes-the-limit.md) refused the call, so that no such file could hide in a socket.

**Fix.** The call is allowed again. Linux says how many descriptors wait in each socket. If that does not fall between two searches, the keeper peeks at the messages and counts the files.

**Options that lost.** The keeper could make each file itself, by seccomp's notices, and keep a copy. But only a lock on the file would tell it when the job has let go, and programs lock such files themselves. An inotify watch tells that, but gives no size.

**Cost.** If several such messages wait unread, the socket has a peek offset for some microseconds, which a `MSG_PEEK` by the job would meet. Other reads do not.

**Wrong guess.** At first the number had to stay the same, and an independent check hid 800 MiB in a growing queue.

**Open.** A connection that has not been accepted cannot be peeked at.

**Test.** `test_a_memfd_can_be_sealed_and_executed` in `tests/system/test_memory_meter.py`, and those on either side of it.
