# A `memfd` in a socket escaped `--memory`

**Found by** the review of the limits and known issues of release 0.3.0.

**Symptom.** Without a cgroup, a job kept 200 MiB under a limit of 100.

**Cause.** The keeper found such files only through processes' descriptors.

**Fix.** A job that is measured so is told that the call is missing. The preloaded library then makes a nameless file in `/dev/shm`, whose file system counts it wherever it goes.

**Option that lost.** Placing such jobs only under a cgroup would leave `wick up` with no processor for them.

**Open.** Pages of a shared anonymous mapping that have been dropped from its tables show nowhere, nor do the buffers of pipes and sockets. Counting whole mappings would kill programs that only reserve them.

**Cost.** Such a job cannot seal or execute such a file, and its static programs get `ENOSYS`.

**Undone.** That fix [broke ordinary programs](memory-limit-refuses-a-memfd.md), and [so did the next](memory-meter-shifts-a-peek.md). The bug is open.

**Test.** `test_it_counts_while_it_waits_in_a_socket` in `tests/system/test_memory_meter.py` is expected to fail, as is the one before it.
