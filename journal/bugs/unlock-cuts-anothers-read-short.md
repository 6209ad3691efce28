# One process's unlock makes another's locked read end at the old size

**Found by** the independent check of [the fix for reads under a lock](read-under-a-lock-ends-at-the-old-size.md).

**Symptom.** On each of two mounts, a process locked a file's body, read to its end and wrote a line there, while others
locked only its header. 408 of 1,605 confirmed lines were lost, and 21 of 1,080 at a slow pace. None was lost with the
size from `fstat`. It happened before that fix too.

**Cause.** Every exclusive unlock has Linux drop the file's pages, to collect mapped writes. If that lands while Linux
is asking for the size on another's behalf, Linux discards the answer. That fix covers only drops that began before the
grant.

A process that has the file mapped, and unlocks any other file, does the same to the holder of a whole-file `flock`. That lost 41 of 1,059 lines.

A file that had shrunk was read too long in the same way, in 31 of 1,799 locked reads.

**Fix.** The version changes during [a turn in Linux](../kernel-turns.md), whose answer Linux cannot discard. Storing no bytes at the new end
was tried first, and changed nothing. Storing the last byte mends only growth.

**Cost.** One turn for each lock on a file that has changed.

**Test.** `test_nor_does_the_unlock_of_another_range_cut_a_read_short` in tests/system/test_mount_lock_threads.py, and
tests/system/test_mount_turns.py.
