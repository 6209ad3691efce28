# `make test` failed on a machine that had just been booted

**Found by** the outside check of release 0.1.0.

**Symptom.** `ReplyGuardTest.LeavesWhatCannotChange` failed within an hour of a boot.

**Cause.** The guard subtracted the time from a deadline of never, which overflows if the time is negative. The test's time
was an hour before now.

**Fix.** The guard caps the deadline before it subtracts. The test was confirmed six minutes after a boot.

**Cost.** None.

**Test.** `tests/mount/reply_guard_test.cc`.
