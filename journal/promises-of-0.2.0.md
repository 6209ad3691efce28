# What 0.2.0 newly promises

Each item is something that a run could show false, and that release 0.1.0 did not promise. Its source is in brackets;
a bare name is a page of `docs/guide`. Figures of speed are left out.

## Publishing a written file

- **D1.** While its machine runs, no written draft is dropped: one that is not published is in its name's history, marked
  unfinished, and `wick restore` brings it back. If its directory has gone, it is in the history one level up. [mount.md]
- **D2.** An unfinished file fails its task, and the report names the file. A workstation names it in the system log.
  [mount.md]
- **D3.** A file that is neither a log nor a declared output is published at `fsync`, at an unlock, or when its last
  descriptor and mapping have gone, unless its writer was killed. Other machines never see part of it. [mount.md]
- **D4.** After the last `close` has returned, no machine sees the old version, even if the writer's machine then fails.
  On a workstation the bytes are by then on two servers' disks, or `close` gave the error. [mount.md]
- **D5.** An empty file that was pending when its workstation went silent is published later only if the name has not
  changed. [mount.md]
- **D6.** A file is unfinished if its opener or writer dies of any signal but `SIGPIPE` while it has the file open.
  [mount.md]
- **D7.** A workstation that meets an outage just after a close goes on trying to publish for an hour. Renaming that
  file, and unmounting, wait for it. [mount.md]
- **D8.** Of all opens of one name with `O_EXCL`, one succeeds. The winner keeps the name through any cut unless another
  machine wants it and gets no answer for 2 s, and then the winner's `close` fails. [mount.md, CHANGELOG.md]

## Declared outputs

- **T1.** A declared name changes only once its task has succeeded. After any failure, a kill or a lost processor, it has
  its old version. [mount.md]
- **T2.** All the outputs of a task change in one step, in whatever directories they are: nobody sees one new and then
  another old. [mount.md]
- **T3.** What a failed task wrote to a declared name is in that name's history. [CHANGELOG.md]
- **T4.** A declared name cannot be made a symlink or a hard link. [mount.md]
- **T5.** A chunked job that could succeed without making every frame is refused, and so is a mistyped frame token.
  [jobs.md]

## Logs

- **G1.** Other machines see what was written to a file opened for appending, or to a writer's standard error, within
  2 s. It stays after a crash, a kill or a time limit. [mount.md]
- **G2.** A workstation's log that met an outage or full disks is saved once that ends. It goes into the history instead
  only if its name has changed, it was locked, or its writer was told that there is no space. [mount.md]
- **G3.** The bytes of machines that only append to one file are all kept, each once. [mount.md]
- **G4.** `tail -F` follows a log that another machine writes. [mount.md]
- **G5.** When a processor dies, `wick logs` has all but the last 2 s of its tasks' output. [jobs.md]

## Changes committed behind a job

- **H1.** No other machine can tell that a job's change was answered before it was saved. Whoever has seen the job's
  output, its end, an unlock or a later change also sees every earlier change. [mount.md, internals/claims.md]
- **H2.** A lookup or listing from elsewhere shows every change that has returned in the job, as long as its processor
  answers. If the processor has died, the look waits about 2 s. [mount.md]
- **H3.** If such a save fails, the task fails, its later calls get `EIO`, nothing that it printed afterwards is shown,
  and its files go into their names' histories. [mount.md, internals/claims.md]
- **H4.** A job with a network or a segment has nothing saved behind it. [mount.md]
- **H5.** A job on a virtual machine that was paused, and that may have read an outdated name, ends as lost. Nothing that
  it made after the pause leaves the processor, except over `--network`. [jobs.md]

## Locks

- **Q1.** No two processes in the cluster hold conflicting `flock` locks, or conflicting `fcntl` ranges, and have their
  changes accepted. That holds across failovers and restarts of the servers. [mount.md, internals/claims.md]
- **Q2.** Processes that wait for a lock are served in turn. [mount.md]
- **Q3.** Giving up an exclusive lock publishes that file and whatever else the process is writing. The next taker sees
  it all, through an older descriptor too, unless the file was renamed. [mount.md]
- **Q4.** Machines that write different locked ranges of one file keep each other's bytes. [internals/claims.md]
- **Q5.** A holder that does not answer for 2 s while another machine wants its lock loses it, and none of its later
  changes is accepted, in any directory. A job then fails; on a workstation the holder and its children get `EIO` until
  the file is closed. [mount.md]
- **Q6.** A lock that nobody else wants survives any outage. [mount.md]
- **Q7.** A lock follows its file through renames, and two machines that create and lock one name lock the same file.
  [internals/claims.md]
- **Q8.** SQLite with its default journal, HDF5 and gcov work from many machines at once. A file that is locked and
  written through a mapping is locked on one machine at a time. [mount.md]

## Hard links

- **R1.** `link` works on a mount, and the names share an inode number. [CHANGELOG.md, internals/drafts.md]
- **R2.** A file with several names cannot be written in place (`EPERM`), so its names never differ. [mount.md]
- **R3.** A link count may be too high, but is never 1 while a second name exists. [mount.md, internals/drafts.md]

## What attempts share

- **U1.** Prefetching gives no authority: a job is shown nothing that other users' jobs added to a profile, and reads
  only what its own root reaches. [internals/prefetching.md]
- **U2.** Jobs that share a large file's pages each read exactly the version that they opened. One that locks the file
  waits for the other readers, or gets `EIO` after 30 s. [internals/prefetching.md]
- **U3.** `stat`, `access`, `readlink` and `realpath` in a job are as fresh as the mount's own answers. [CHANGELOG.md,
  mount.md]
- **U4.** Process ids start at a different place in each sandbox. `/tmp`, `/var/tmp` and `/dev/shm` are private to it.
  [sandbox.md]
- **U5.** Each job sees the processor's programs as they are when it starts, and never the cluster's folder. [sandbox.md]

## Jobs

- **V1.** A job has its submitter's environment and umask, less what belongs to the machine. The servers never show that
  environment. [jobs.md]
- **V2.** Each of the submitter's mounts, up to 64, is at the same path in the job, unless its root is narrower.
  [jobs.md, sandbox.md]
- **V3.** A time limit, `kill`, `skip` and `destroy` send SIGTERM to every process, and SIGKILL after the grace period.
  Files finished meanwhile are kept, and the attempt fails. [jobs.md]
- **V4.** `wick run` leaves unread input to the next reader, exactly so for a file. [jobs.md]
- **V5.** A job that was cancelled and then killed stays killed. A destroyed job keeps its outcome for its dependants,
  and `skip` reaches every dependant or is refused. [CHANGELOG.md]
- **V6.** A `--service` job serves again within 5 s of losing its processor, two of its instances never serve at once,
  and state that it synced before replying survives a move. It takes no slot. [services.md]
- **V7.** A job reaches only the services that `--call` gave it. [services.md]

## Wrangling

- **W1.** A task runs only on a processor that has all its tags. Tags outlast restarts. [wrangling.md]
- **W2.** Running tasks never hold more units than a counted limit has, through crashes and partitions, unless a
  processor's node is frozen for over 34 s while its task runs on. Lowering a limit stops no task. [wrangling.md]
- **W3.** A rushed job gets every slot that comes free, ahead of jobs that were rushed earlier. Only an administrator or
  a wrangler can rush, and a wrangler gains no other right. [wrangling.md]
- **W4.** `--preempt` stops the youngest tasks, and no more than the job can use. They lose no retry. Services, rushed
  jobs and the commands of `wick run` are spared. [wrangling.md]
- **W5.** `retry` with frames redoes them even if they succeeded, leaves waiting and running tasks alone, and exits with
  1 if it queues nothing. [wrangling.md]
- **W6.** `retry --dependants` stops and queues everything made from those frames, through any number of jobs, apart
  from skipped and killed tasks and other users' jobs. [wrangling.md]
- **W7.** `wick jobs --name`, `--user` and `--state` search every job that is remembered. [wrangling.md]

## Added groups

- **X1.** A cluster adds a name group for each server beyond twelve, and `wick server groups` adds more, up to 48, while
  it runs. Nothing that exists moves, and no call fails for it. [cluster.md]
- **X2.** Adding groups survives a crash at any step, and a group that cannot start holds up only the adding.
  [internals/adding-groups.md]
- **X3.** A node with an old map can follow a capability into a new group. [internals/adding-groups.md]
- **X4.** Fences, lost locks, removed users, retirements, reclaiming and `fsck` reach every group, even one that is added
  meanwhile. [internals/adding-groups.md]

## Files, names, users and servers

- **Y1.** A save is acknowledged only with two servers that are staying, and `server retire` waits for open files to move
  off the server. [CHANGELOG.md]
- **Y2.** A server refuses another server's or another cluster's data, and changes nothing. [cluster.md]
- **Y3.** An edit stores only the chunks that it changed, and erasing either version, or losing the index, leaves the
  other whole. [files.md, internals/file-storage.md]
- **Y4.** `put -r` skips only unchanged files. `put`, `get` and `import` keep holes. [files.md]
- **Y5.** An operation on a tree that stops partway gives `incomplete`, and running it again goes on from there.
  [names.md]
- **Y6.** A directory made where one was renamed away or destroyed has versions above all the old ones. [names.md]
- **Y7.** A rename within a directory keeps the entry's rights. A move that narrows it leaves the full entry in the old
  name's history. [names.md]
- **Y8.** Once `user remove` has returned, that user's jobs have ended, and no capability that they noted works for them.
  If the command is interrupted after the account has gone, the servers finish it. [capabilities.md]
- **Y9.** No packet is fragmented, so any network with an MTU of 1,280 works. [cluster.md]
- **Y10.** Data, queued jobs, settings, logins and capabilities of 0.1.0 all carry over. [CHANGELOG.md]
