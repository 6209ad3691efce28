# The library killed confined programs as they started, or mapped a file

**Found** by an outside test of [the fix for reads](the-librarys-reads.md). Both had come since 0.5.0. A program whose seccomp filter allowed `mmap` died of SIGSYS as it mapped 4 MB, and `/bin/true` died before `main` if its filter lacked `statx`.

**Cause.** The library's `mmap` asked the mount whether to turn off Linux's windows. Its constructor mapped the index, so that no other thread could meet the descriptor which that takes for a moment.

**Fix.** The library has no `mmap`, and maps the index at the first call that needs it, as 0.5.0's did.

**Cost.** Mapped frames [make more requests](../pushing-guesses.md#what-was-deleted).

**Still open,** as in 0.5.0. The calls that name a file make system calls of their own, and the first of them takes a descriptor for a moment. `test_one_that_opens_a_file_makes_no_other_system_call` is expected to fail.

**Tests.** `test_a_read_or_a_mapping_makes_no_other_system_call` and the next, in `tests/system/test_job_reads.py`.
