# A recovery that loses a whole group is silent, and cannot be finished

**Found by** the independent check of recovery, upgrade and authority in release 0.3.0.

**Symptom.** With every member of a group lost, `fsck`, `expel`, `kill` and `user remove` failed for ever. If the group had been added, `wick recover`
did not mention it. And `fsck` passed a directory that a recovery had lost.

**Cause.** Nothing founded such a group again. Groups were counted from the survivors' copies. `fsck` took a home whose directory is gone for a dead
link.

**Fix.** The heirs found the group again, empty, after which it is like any group that has gone back. Servers say how many groups they know of. Such a
home is a problem, as a lost file is.

**Cost.** A lost member that turns up later can no longer bring its group back by a second recovery with the others, since the histories then differ.
A copy on an heir that was not yet a voter is dropped.

**Test.** `tests/system/test_lost_groups.py`.
