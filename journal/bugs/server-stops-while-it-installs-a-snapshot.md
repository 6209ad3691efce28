# A server stops while it installs a snapshot

**Found by** the random test of a cluster that one server founded, at seed 1109.

**Symptom.** A member with uncommitted entries stopped on a broken invariant, while its disk was slow.

**Cause.** A snapshot replaces the state, and is flushed before Raft hears of it. Meanwhile the log was trimmed up to
the new state's index, which was beyond what it had committed.

**Fix.** Trimming stops at the commit.

**Cost.** None.

**Test.** `Raft.ASnapshotThatIsNotRestoredYetTrimsNothingUncommitted`.
