# A job's `pread` gave another file's bytes

**Found** by an outside test of 0.5.0's fast paths, with no fault. It showed in three ways.

- While one thread called `pread` and another `dup2`, about 150 of 60,000 reads gave the other file's bytes, and the program's descriptor was closed behind it 700 times.
- A program whose seccomp filter allowed only `read`, `write` and `exit_group` died of SIGSYS at its first read.
- A cancelled thread read on to the end of its file.

**Cause.** The preloaded library answered each read with system calls of its own, and opened the node's store of pages on the program's lowest free descriptor.

**Fix.** The library no longer has `read`, `pread` or `fread`. [The stores](../store-of-pages.md#why-it-was-deleted) went with them.

**Cost.** A tile that the node has cached takes a request of FUSE again, or two by stdio.

**Tests.** `test_a_read_takes_no_descriptor`, `test_a_read_or_a_mapping_makes_no_other_system_call` and `test_a_cancelled_thread_ends_at_its_next_read`, in `tests/system/test_job_reads.py`.
