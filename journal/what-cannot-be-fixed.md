# Which known issues cannot be fixed

## The problem

Sixteen of 0.4.0's known issues were thought to be beyond a fix, each for a reason of one line. An issue may leave the list of bugs without a fix only on one of three grounds:

| Ground | What must be shown |
| --- | --- |
| *Impossible* | Two runs need different answers, and look the same to whoever must answer |
| *Harmless* | Nothing that was acknowledged is lost, and the failure is loud |
| *Assumed* | The design states the assumption. For the mount that is a local disk, and NFS between machines |

Each reason was checked against the code, and against the functions of Linux that are named below. Several were wrong, or true of only a part. Somebody who had not written the arguments then tried to break each.
They stood, but those on `syncfs` and on stopped clocks had left something out, which has been added. [The last section](#what-became-of-the-fixable-parts) says what was fixed.

| Issue | Verdict |
| --- | --- |
| Servers that go back to snapshots, or were left out unreached | Impossible |
| `sync` and `syncfs` on a workstation | Impossible for a plain user's mount |
| A directory's lock on a workstation | Impossible, and assumed |
| A directory's lock in a job's static program | **Fixable** |
| A paused handler's effects outside Wick | Impossible |
| Its changes through the service's own connection | **Fixable** |
| A reply that was read under a lost lock | **Fixable** |
| A lost lock's holder reads Linux's cache | Harmless, for another reason than was given |
| Work for a lock's holder that has not inherited the lock | Impossible for strangers. **Fixable** for descendants |
| An old name after a stopped clock | Assumed |
| Unsynced stores | Assumed |
| `..` after a move elsewhere | Assumed. It is not always loud, as was claimed |
| A spare name for a forgotten link | Harmless |
| A time in the last second of 1969 | **Fixable** |
| An expelled machine of a fleet | Impossible |
| Numbers after two restores | Harmless. **Fixable** for jobs' logs |
| Memory that no process shows | Harmless |
| Another cluster folder's disks | Impossible below `jobs_see`. **Fixable** where jobs look by default |

## Servers that go back to snapshots

In one run, every server loses power at noon, and starts again at one. In another, each is snapshotted at noon below its file system, acknowledges changes, and starts from the snapshot at one.
The disks have the same bytes and inodes, `/dev/shm` is empty, and the clocks agree. If no machine that saw the later changes has called yet, the packets are the same too. The first cluster must serve
with no operator, since the promises hold across power cuts. So the second serves. The same holds for a majority, if the rest are down in both runs.

Only state that was not put back can tell them apart. Wick uses all that it has: [other servers, memory, files' times of birth, and clients](../docs/internals/replicas.md#old-disks).

| Objection | Answer |
| --- | --- |
| Wait for a client that has seen later changes | Workstations and processors have no disks, so after a power cut there is none |
| Read a hypervisor's generation id | It does not change for a snapshot of LVM, ZFS or a storage array |
| Count in a TPM | That would tell on machines that have a real one. Wick does not require one, and a virtual one goes back with its snapshot |

**Folders that were copied from 0.3.0 or earlier** have no `original.stamp`. Neither has the real data of such a release, which must open in place even if it was moved for the upgrade. Both have the same bytes, so
an old copy passes if every server is given one. The first start by this release can only say that it cannot tell.

**Servers that a recovery left out and could not reach** are a majority that has lost touch with a minority. That is all that they see in a plain partition too, where they must go on. The operator's word that they
were gone was wrong. For the same reason, a clone of a server at its very address, while the original is silent, is that server after a restart.

So a copy of the servers' folders is no backup, and the manual no longer calls it one. `wick export` makes a backup.

## `sync` and `syncfs` on a workstation

`fuse_sync_fs` returns 0 without a request unless `fc->sync_fs` is set. Linux sets that for virtiofs and for `fuseblk`, which only root can mount, and where every `sync` of the machine would then wait for Wick.
So a run with a `syncfs` and one without send the mount the same requests. [A probe](bugs/syncfs-saves-no-open-file.md) also tried holding back a dirty page, for which `syncfs` did not wait.

To be right in both runs, the mount would have to make each `write` durable before it returns, at a commit for each. Even that would not do: a new file is private until it is closed, so that nobody sees half a frame, and only the
`syncfs` says that this one should be published. Closed files are durable already, and `fsync` works.

Protocol 7.47 of FUSE adds `FUSE_HAS_SYNCFS`, which no Linux that Wick runs on has yet. It is honoured only if `/dev/fuse` was opened with `CAP_SYS_ADMIN`. It would let root's mount save open files at `syncfs` and `sync`,
at the same price as `fuseblk`, and would give an artist's own mount nothing.

**The README was wrong about jobs.** There the filter of system calls gives a static program's `syncfs` `ENOSYS`, which is loud. Its `sync` returns nothing, so it cannot fail. What that leaves unsaved is lost only with the attempt, which is reported lost.

## A directory's lock

`fuse_dir_operations` has no `flock`, so Linux grants the lock itself and sends nothing. The holder may do all its work outside the mount, or in cached names, so no later request need come either. Polling `/proc/locks` would
find the second holder only after it had been told that it has the lock. `nfs_dir_operations` has no `flock` either, so NFS gives the same.

**That does not cover jobs,** whose system calls Wick does control. The preloaded library passes the lock on, but a static program does not load it. A seccomp notice for `flock` could bring that call to the keeper.

## A handler that is paused or cut off

A handler checks that its instance has the port, is paused, and wakes after a successor has taken over. No check helps, since the pause can come after the last one. Only whoever receives the effect can refuse it, by a fence that comes with it.
Waiting for the handler is no cure, since it looks just like a dead one, and the fifth promise gives the successor 5 s.

That shows impossibility only where the effect carries no fence: a write to a local disk, a packet to another system, or a change through a mount or a connection that the service shares with other work. Chubby's sequencers have the same limit.
A change through the connection that serves the port can carry one, and so can any change by a job.

## A reply that was read under a lost lock

The reason given was the same pause, and it does not apply. A check before a write can be overtaken, but a check *after* the reads cannot: if the servers confirm the lock then, it was held throughout, and a later pause changes nothing that was read.
A reply that leaves through the processor already waits at the `OutputGate`, which could wait for that too. A reply over the job's own network passes no gate, and is the case above.

## A lost lock's holder reads Linux's cache

No pause is needed here either. One file has one set of pages on a machine, as on a local disk. A neighbour that takes the lock next fills them, and a load from a mapping is no call, so it cannot fail for one process alone.

| Option | Why not |
| --- | --- |
| Give neighbours another inode | Those that have the file open already keep the pages, and a machine's descriptors would no longer agree |
| `FUSE_AUTO_INVAL_DATA` with no timeout, so that each `read` asks for its descriptor's attributes | It would cover `read`, but no mapping. It is set for the whole mount, and drops a file's pages whenever its time changes |
| Keep the machine's other processes from the lock until the loser closes the file | An idle connection to a database would shut them out for good. Nor do readers that take no lock wait |

So it cannot be closed, but it is harmless. The servers accept no later change of the loser's, so nothing that it has read reaches a stored file through the mount. Its writes, `fsync`, locks and unlock give `EIO`. A job fails.

## Work for a lock's holder that has not inherited the lock

A holder asks a daemon, or another machine by `ssh`, to save a file. That client's call is the same as if nobody held a lock, and nothing that Linux shows ties it to one. Fencing every client of that user or machine would fail strangers.
The version that it replaces stays in the history, and the holder's own unlock gives `EIO`.

**That does not cover descendants.** A command that Python's `subprocess` starts has no descriptor of the lock, but its ancestors' are in `/proc`. A library shares its caller's. Both [now carry the lock](who-holds-a-lock.md#commands-libraries-and-jobs).

## An old name after a stopped clock

A machine whose clock stood still is in the state that it was in before. Until a packet comes, that run equals one with no pause, in which Linux may answer from its cache. The only cure is a call to the servers for every name of every path.
The design therefore assumes that a workstation's clock runs while the world does, or that `wick-sleep` tells it first.

A job's files, output and replies [wait for such a packet](stopped-clocks.md). What it sends over `--network`, or stores in a segment, leaves with no call to Wick at which it could wait.
So a processor that runs such jobs needs the same assumption as a workstation. `wick-sleep` covers it: the script looks for mounts in every process's namespace, and a job's mount heeds its notice as any other does.

## Unsynced stores

A store is no call, so nothing has acknowledged it. Linux tells the mount of it only when it writes the page back. A local disk loses it at a power cut, and gives the lock's next taker no error. So does NFS when a client dies.

An error for the next holder was considered. The servers cannot know whether there was a store, so it would come after every death of a holder, also to SQLite, which recovers by taking that lock. `msync` is durable.

## `..` after a move elsewhere

The reason given was that it fails loudly. It does so only where the mount sees the dots in its caller's path. In a symlink's text, or after a descriptor, they lead to the old parent in silence.

`follow_dotdot` takes the cached parent of the directory, and calls no file system. The mount then gets the very request that the old parent's own path would give, which it must answer. Linux moves a cached directory only when its
new path is looked up. That path may lie outside the mount's root, and a directory's capability must not lead to its parent.

With `default_permissions`, Linux would ask for the moved directory's attributes first, but not say for which name. Refusing that would fail every render in a shot that is moved, and [the option hangs callers in an outage](bugs/dots-pass-a-closed-directory.md).
NFS goes through the same `follow_dotdot`, and keeps the old parent too. No name is shown at an old version: the file that is reached is the present one of that old parent.

## A spare name for a forgotten link

A group keeps a copy of each link that is moved out of it, and erases that when the link is forgotten. A recovery that takes the group back has the copy again, and no group has the link. That is just what a lost move leaves, where the copy is the only one.
To tell them apart, every forgotten link would need a record for ever.

Keeping it loses nothing. `wick recover` has said that the group may lose changes, and the erasure is one of them. The name is in `/lost+found`, and not where anybody would use it.

## A time in the last second of 1969

The reason given was that libarchive cannot say -0.5. That is so, but the format can, and every byte passes through Wick's own callbacks. So it is fixable.

## An expelled machine of a fleet

A fleet's machines boot one image and keep nothing. An expelled one that takes another name and address sends the very packets of a new one, which must be let in. A list of allowed names would not help, since it could take that of a machine which is off.
Whoever has the image has the fleet's ticket, so the cure is to expel the fleet, or to give each machine a ticket of its own.

## Numbers after two restores

Two clusters that begin from one copy never hear of each other, so only chance can keep their numbers apart, and a number has 40 bits. A group that is founded again cannot read how far its lost life had counted. So numbers can repeat.

A number is no authority. A capability's check covers the object's generation, which [takes 30 random bits from the skip](bugs/two-restores-share-capabilities.md). So an old capability for a repeated number is rejected, but for a chance of one in a billion.

**That does not cover the files of jobs' logs,** which keep generation 0 so that the queue can mint their capabilities again after a rekey. It could store the generation.

## Memory that no process shows

Linux charges a `memfd` in a socket, pages that `MADV_DONTNEED` has unmapped and sockets' buffers to a cgroup, and to no process. Without one, `/proc` shows the same for a job that holds them as for one that has freed them.
[Refusing those calls](bugs/memory-limit-refuses-a-memfd.md) broke sound programs, and refusing `--memory` would leave `wick up` without it.

The job then uses more than it reserved, and its answer is still right. If the machine runs out, Linux kills jobs first, since they have the highest `oom_score_adj`, and each is reported. The package's unit has a cgroup, and `wick pool` says who lacks one.

## Another cluster folder's disks

A server's data has mode 0700, so this needs a processor of the same Unix user in another cluster folder, and the data in a place that jobs are shown. A processor cannot hide what it has not been told of:
the server may be stopped, or be added after a job has started, and searching `/usr` before each job would not close that race. Below `jobs_see`, the operator has asked for everything to be shown.

**That does not cover the defaults.** Jobs see `/usr` and `/opt` unasked, and a server knows that. It could refuse to be put there.

## What became of the fixable parts

| Part | Fix | What lost |
| --- | --- | --- |
| A static program's lock on a folder | The keeper gets a notice of each `flock` that the library has not made, and refuses a folder's with `ENOLCK` | Taking the lock for it. That can block for ever, so each would need a process in the job, which must hear if the caller is interrupted, as Go's often are |
| The last second of 1969 | The sign is read from the header's own bytes, and written into them | 0.4.0's extra attribute, which only Wick read. It is still imported |
| Jobs' logs after two restores | They get a first generation from protocol 6 on. `Keep` returns it, and the queue stores it for a rekey | |
| A server among the installed programs | `found`, `join` and `disk add` refuse that place | Refusing `wick up` too, whose folder may well be in `/usr/src` in a container. A list of servers in `/dev/shm`, which would miss those that have not run since the boot |
| A replaced handler's changes, a reply under a lost lock, and a holder's descendants | Changes carry the fence of their instance and of their caller's locks, and a job's reply waits until its locks are confirmed. The README lists the cases that remain | |
