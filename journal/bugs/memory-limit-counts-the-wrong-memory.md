# Without a cgroup, `--memory` counts the wrong memory

**Found by** the outside check of release 0.1.0.

**Symptom.** It missed a process whose main thread had exited, shared memory that was not mapped, and the smaller of
`/tmp` and shared memory. It counted a mapped segment. A destroyed process left a segment grown, and the next was killed
for that.

**Cause.** The meter read only the main thread's totals, which do not say what a shared page belongs to. A destroyed
process was dropped before it trimmed its segments.

**Fix.** It reads any live thread. `/tmp`, System V segments and open `memfd`s count by their sizes, and other shared
memory by its mappings. A destroyed process is kept until it has ended. Memory that no process holds where `/proc` shows
it, such as a `memfd` in flight on a socket, is still counted only by a cgroup.

Refusing `memfd_create` would not close that. A shared anonymous mapping keeps its pages after `MADV_DONTNEED`: with 499 MiB held that way, the
process showed no shared memory and 7 MiB in all. Sockets' buffers are unseen too. So `wick pool` says which processors have a cgroup.

**Cost.** Descriptors are listed five times a second, and mappings are read while a job seems to be over its limit.

**Test.** tests/system/test_memory_meter.py. `test_it_counts_while_it_waits_in_a_socket` is expected to fail.
