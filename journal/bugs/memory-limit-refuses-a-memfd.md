# A job with `--memory` could not seal or execute a `memfd`

**Found by** the independent check of jobs.

**Symptom.** Without a cgroup it got `ENOSYS` or `ETXTBSY`, where 0.3.0 had worked.

**Cause.** [An earlier fix](memfd-in-a-socket-escapes-the-limit.md) refused the call, so that no such file could hide in a socket.

**Fix.** The call is allowed again. A search of sockets came with that, but [was taken out](memory-meter-shifts-a-peek.md).

**Options that lost.** The keeper could make each file itself, by seccomp's notices, and keep a copy. But only a lock on the file would tell it when the job has let go, and programs lock such files themselves. An inotify watch tells that, but gives no size.

**Cost.** A `memfd` that waits in a socket goes uncounted again.

**Test.** `test_a_memfd_can_be_sealed_and_executed` in `tests/system/test_memory_meter.py`.
