# The log that was kept for an absent server filled the disks

**Found by** an outside test of the record, on disks with about 300 MB free. With one server stopped, the other two refused saves with `no_space`. And a returning server filled its own disk with the log that it had missed, and never caught up.

**Cause.** The archive was given up only at the point at which saves are refused too. The returning server copied the whole missed log before applying it, though a snapshot would have been a hundredth of that.

**Fix.** Both only save time, so they get only *spare* room: what is free beyond 1 GiB, or beyond a quarter of a small disk. An archive is given up when none is left. A server replays the log only if the longest archives of four groups would fit.

**Cost.** A server with under 9 GiB free copies snapshots, as in 0.5.0.

**Tests.** `Absence.AnArchiveIsGivenUpBeforeTheDiskRunsOut` and `Absence.AServerWithLittleRoomCopiesTheStateAndNotTheLog`.
