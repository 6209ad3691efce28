# Copies of the files, and breaks in the history

## The problem

[Witnesses](one-history.md) stop servers that have gone back, but only once one calls. They also stopped a sound cluster for a laptop that had been to a trial copy, and
a trial copy that had been recovered passed for the real one. That entry said that servers which have gone back are byte for byte what a power cut would have left. That is true
of the bytes, but not of the files.

## Telling a copy

| Option | Verdict |
| --- | --- |
| Wait for an operator after every start on which no server has its baton | Safe, but a studio would no longer come back by itself after a power cut |
| Wait for every server | Three already do. With twelve, one dead power supply would stall the rest, and a restore of all of them would still pass |
| Wait a few seconds for witnesses | It narrows a race, and diskless machines are no witnesses after a power cut |
| The log's inode number and birth time | A copy over the existing files keeps both |
| A file that is written once, with its change time noted elsewhere | `rsync` skips a file that has not changed |
| The time of each write inside the witness files | A power cut can save the inode without the bytes |
| **A file whose modification time is 20 ms ahead of its change time, renewed each second** | Chosen. No program can set a change time, and one inode holds both |

The first plan was to raise the known progress above a copy's. That would have made the right disk look old after a start on the copy.
The stamp was empty at first, and the independent check of this fix got past it with `rsync --checksum`. It now holds the time. A backup from an earlier release has no stamp, and is not recognised.
A baton in memory overrules the stamp, since it shows that the log is the last one. So data can move to another disk of the same machine.
A `chown -R` of a stopped server, with a reboot, makes it count as a copy. That costs a wait, and no data.

## Telling whose point it is

Refusing only the witness was the proposed fix. It would let servers that have really gone back go on serving everybody else.

A leader logs an entry every second, with the time. Servers that have gone back therefore have a break from the snapshot to their start, and all that they lost lies within it.
A point from any other time comes from a history that ran beside this one. Passing the time of unbroken memory between servers was tried on paper, and does not outlast
a restart of all of them. Two checks stand beside the breaks. A missing point of one of the group's own terms is a loss whatever the clocks say, since a copy must hold an election. And
a later era may have been begun by any server that has not been heard since.

The same reasoning serves the other way round. A real recovery is not followed by points of the earlier era, but a trial is, within a minute on every machine. So an era forgives only what came
before it, with 10 s for clocks. A time in the future is forgiven too, or a clock that was once a year ahead would shut its clients out.

## What cannot be told

- **A snapshot below the file system.** Take a cluster that loses power at noon, and one that is snapshotted at noon, runs on, and is put back. If no other machine has a later point, each server reads the same
  disk, clock and packets in both. The first must serve unaided, so the second does.
- **Servers that were given up behind a partition.** They are a majority, and hear nothing of the recovery.
- **A trial while the real cluster is down.** Those are the very steps of a real restore, after which the originals must stop.
- **A power cut of one server of three while another is down.** A and B must go on without C, and B and C without A. After the second, let B go back to a snapshot and C die: A and B then see just
  what they would if C had died first and B had lost power. Dropping a dead C from the voters would let A vouch for B, but A and C could then not go on once B died and C returned, which they do today.
  So one of those stalls must stay, unless a fourth machine keeps state, and five servers are that.

The independent check of this fix accepted only part of that.

| Argument | What it overlooks |
| --- | --- |
| Snapshots | It holds in general, but some machines have a generation id or a TPM counter |
| Partition | `wick recover` may reach a server that it leaves out, and tells it nothing |
| Trial | A copy now needs `wick recover`, where the operator could call it a trial, and its points could be sealed apart |
| Power cut | The stall could be bounded. B could promise A not to go on without it for some time, and A could then vouch for shorter power cuts |

## What came of those points

| Idea | Outcome |
| --- | --- |
| Tell the servers that are left out | [Built](bugs/left-out-majority-goes-on.md). It must be on their disks, or a restart behind the partition would undo it |
| An election is no break | [Built](bugs/visit-during-an-election-stops-the-cluster.md), unless its winner has just started. Without that exception, a restore within 3 s would pass |
| A stamp that outlasts `chown` and a kill | [Built](bugs/original-data-counts-as-a-copy.md), on times of birth |
| Seal a trial's points apart | Not built. It needs the operator's word, and a trial that then became the real cluster would have no witnesses. An era's number now names its first heir, which needs no word, and leaves only a visit while the cluster or that server is down |
| A generation id | Not built. The test machine has the `vmgenid` driver, but no `/dev/vmclock0` or TPM from which to read a counter, and cannot be put back on a snapshot |
| Tell a backup of 0.3.0 by its log's time of birth | Not built. It would also stop data that was only copied for the upgrade, which must open as it is |
| Bound the stall after a power cut | Not built. For as long as B has promised not to go on without A, the death of A would stall B and C, which is the commoner fault |
