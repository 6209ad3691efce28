# Slow disks kept groups from electing a leader

**Found by** an outside test of slow disks. With one server's syncs at 0.8 s and another server stopped, eight groups of 14 served nothing for as long as that lasted.
With syncs of 0.4 s on all three, a restart left groups changing leaders for over a minute.

**Cause.** An election was given 120 ms, doubled after each failure, but it needs two syncs. A voter that was still saving its vote answered pre-votes at once, and began its own.
So each election was abandoned before its votes had left. The slow member won in the end, handed over since its disk had stalled, and the back-off began again.

**Fix.** No timer ends an election that is only waiting for disks.

- A member that is saving its vote neither holds nor answers a pre-vote, and its timer starts when the vote leaves.
- A candidate stays one while it holds a pre-vote, so late votes count. That is plain Raft, and no lease rests on it.
- A group is not handed to its preferred leader while that election would need a slow disk.

Timing elections by measured syncs was the other choice. It needs each member's figure in the messages, and is wrong whenever a disk changes. This needs no measure and no new field.

**Cost.** None on quick disks. While most disks take over 200 ms, leaders stay unevenly spread.

**Tests.** `Raft.AnElectionWaitsForTheDiskThatItNeeds`, `Leaders.ASlowDiskAndAStoppedServerLeaveAMajorityThatServes` and `Leaders.SettleAfterARestartOnSlowDisks`.
