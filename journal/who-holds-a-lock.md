# Who holds a lock

**The problem.** A lock refreshes, publishes and fences its holder's files. The mount knew the holder as two process ids, and a file's users as those who had
opened or written it. A `fork` outdates both, and Linux tells a mount of none. The independent check of locks in release 0.3.0 staged five losses from that.

| Option | Verdict |
| --- | --- |
| A lock acts on every file of the mount | Not built. It is the simplest, but any program's lock would publish another's half frame, and one lost lock would fail a whole workstation |
| Follow descent alone | That is what failed. A daemon's parent is process 1 |
| Search `/proc` when a lock is lost | Not built. The loss is handled where nothing may block, and a refused change is sent again at once, so every change would need a further gate. It also tells nothing about a lock that ends with a close |
| **Ask `/proc` about a process when it takes a lock, gives one up, or first changes something** | Chosen. The process is waiting for the mount then, so it exists. `possessions_of` is the one place that asks, and a process that cannot be looked at has every file |

`/proc` gives a descriptor's inode number, but not which open it is. So a process that has the lock file is taken to share the lock, unless it or a nearer ancestor than any taker
has an open of its own.

A sharer is not always working under the lock. In `flock 9; render > frame & flock -u 9`, the render has the descriptor. Publishing its file would replace a good frame with half of one.
So another's unlock leaves a sharer's open files alone. When the lock ends with its last close, no sharer has it any more, and all that they wrote while they had it is published.

## Wrong guesses

An independent check of the first version found these.

| Guess | What happened | Now |
| --- | --- | --- |
| A sharer's edit in place is an update under the lock, so any unlock may publish it | Half an edit stayed after its writer was killed | Not published. If the next holder saves first, the edit fails loudly |
| An orphan with the lock file shares whichever lock is held on it | A stranger's `flock` published its half frame | It is put with an open whose opener has ended. Only if the lock's takers have all ended too is that still unsure |
| A lock should fail if one of the taker's edits is out of date | `sqlite3` failed for a descriptor that it had merely inherited | Only that file's save fails |
| A look in `/proc` at each lock is cheap | Beside any open log, a `SELECT` took 1.7 ms instead of 0.05, and 12 ms with 800 descriptors, on a loaded machine | A log that can only be appended to needs no look. Beside another process's other unsaved files, that cost stands |
| Only takers need refreshing | A child read a stale counter under its parent's lock | Descendants that have the lock file are refreshed too |

## Release 0.5.0: nobody is traced

**The problem.** The tracing could not be made right: `/proc` does not say which open a descriptor is, so two daemons shared each other's locks. It also put a look in `/proc` before every change while any lock was held.

The option that was first dismissed became possible once only a *private* file needs hiding. Any close publishes an edit anyway, so a stranger loses nothing if an unlock does. So a lock updates and publishes the whole machine, but for
others' private files. Only the fence still picks processes, mainly by the one fact that is cheap: descent from whoever opened or locked the descriptor.

| Median in ms, three alternating runs on a loaded machine, with the new rules for files | 0.4.0 | Now |
| --- | --- | --- |
| A SQLite commit | 10.0, 11.0, 10.2 | 11.8, 9.7, 10.7 |
| The same in WAL mode | 15.0, 14.7, 12.2 | 12.4, 12.1, 9.7 |
| `flock` and its unlock | 0.21, 0.21, 0.15 | 0.07, 0.13, 0.11 |
| The same beside a stranger's 20 files that are open for reading and writing | 23.1, 22.4, 21.3 | 1.9, 1.1, 1.4 |

Those 20 files lose their cached pages at each unlock, which is the only way to have Linux send a mapping's stores. That cost to their readers was not measured.

**Daemons.** By descent alone, a daemon that locks, forks and lets its parent end was fenced no more, nor was the worker of `flock lock sh -c 'worker &'`. Both of 0.4.0's tests of that showed a silent lost update.

| Option | Verdict |
| --- | --- |
| Note a parent's children at its last close | Not built. The mount opens a descriptor that only reads with `FOPEN_NOFLUSH`, so it hears of no such close. Without that flag, every reader's close would wait for the mount |
| Fence every orphan | Not built. It would fail a whole desktop, whose programs are all adopted |
| **After a loss, while all the file's handles are lost ones, whoever has it open is an heir** | Chosen. It costs nothing before a loss, and a stranger's own open suspends the search. Heirs that were found stay fenced |

All processes are looked at once, at the loss, and after that whoever calls. The loss is handled where nothing may yield, so the mount waits for the search, for at most 0.5 s. A file's versions share an inode number,
so the search compares FUSE's file handles. What is given up is a daemon that holds a folder's lock.

That rule missed a daemon whose file was open twice, or open to a stranger. Linux shows no open's handle, but `kcmp` says which descriptors share an open, and the mount knows who made each handle.

| Option | Verdict |
| --- | --- |
| Take a copy of the descriptor with `pidfd_getfd`, and ask the mount which handle it is | Exact, but Yama refuses it to a plain user's mount |
| Spare whoever descends from the opener of a sound handle | A daemon that opens the file again would spare itself |
| **Spare an open only if some process has it that has no more opens of the file than it has made and not lost** | Chosen. Where that cannot tell, it fences: a stranger's daemon, whose opener has gone, gets `EIO` for as long as the lost descriptor stays open |

| Wrong guess | What happened | Now |
| --- | --- | --- |
| The unlock can publish a dead holder's journal | Linux may release the journal before an `flock`'s file, and the release drops it | The journal's own close publishes it, if its dying opener holds an exclusive lock |
| The files to fence are those whose openers are covered | A close takes its process off that list before it saves. The refused save was sent again without the lock, and emptied the next holder's file | The list keeps closers until the release |
| A change that was admitted needs no second check | It can wait for its turn past the loss | Its draft is fenced afterwards |

## Commands, libraries and jobs

**The problem.** These are clients of their own. Under `flock lock script`, a `wick run` or a Python `save` went on after the lock was lost, and replaced the next holder's version. The servers already refuse a change
that carries a revoked claim, so the question was how another process learns the claim's id.

| Option | Verdict |
| --- | --- |
| An `ioctl` on each inherited descriptor | `subprocess` passes none on, and a mount that has lost a lock is likely to be stopped or dead |
| An `ioctl` on every mount of the machine | One stuck mount would hold up every command. A library that opened and closed the locked file would end its own `fcntl` lock |
| An environment variable | The mount cannot set one in its caller |
| **An empty file for each holder in `/dev/shm`, named after the claim** | Chosen. It needs no answer from the mount, and a client with no notes pays one `lstat` for each change |

A note counts only while its process has that file open. That one test covers a dead mount's notes, a reused process id, and the moment between a close and its release.

**A trap.** A mount keeps its claim for 10 s after an unlock, and for good if the lock is busy. A render that was submitted under `flock` in the morning would then have failed when the workstation slept with that lock in the evening.
Ending the claim at every unlock would cost each SQLite transaction two more commits. So a reader marks the note, and only such a claim ends at once.

Shared locks are not carried. A program that merely has a database open would otherwise lose its overnight jobs with its workstation.
