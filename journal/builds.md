# Builds and bursts of short jobs

Two things were slow at 2% loss and a 1 ms round trip: Ninja `-j8` on 220 C files through `wick run` when every compile
is a ccache hit, and bursts of tasks that do nothing. All figures are from a 32-core VM under a load of 45 to 260, where
the same build varied by a factor of two. So round trips were counted by raising the delay to 15 ms each way, and
dividing each system call's time by 31 ms.

## The build is bound by Ninja's one thread

The guess was that jobs fight over ccache's statistics files. They do not: a job waited for six or seven commits, and
eight jobs wait side by side. `strace -T` of Ninja showed that it spent 9.1 of the build's 11.2 s in calls on the
workstation's mount, one after another.

| Ninja's call, once for each job | Before | After |
| --- | --- | --- |
| Writes to its two logs, in all | 2,168 ms | 418 ms |
| `unlink` of the dependency file | 3 round trips | 2 |
| `open` of the dependency file | 1 at the median, 1.5 on average | the same |
| `stat` of the output directory | 1 at the median, 2.0 on average | 1.8 on average |

**A log was saved at every `exec`.** A child closes its copies of its parent's descriptors, and any close of a log saved
it. So each start waited for two commits, and Ninja's next writes waited for the same two. Now only the close of a process
that opened or wrote the log saves it, as was already so for other files. This holds for any program that keeps a log
and starts children.

**A single name's notice followed its commit.** Notices went out early only to the holders of a whole directory, and a
build's directory is too busy to be leased whole. The processor that wrote a file holds its name, so removing it took the
call, the commit and then the notice. Now the holders of the name are told during the commit too. With a 30 ms round
trip, 40 jobs took 11.3 s before this change and 10.0 s after it.

The whole build took 11.5 and 12.6 s before, under a load of about 200, and 7.5 and 4.8 s after, under a load of 100.
Those are not comparable, and both miss the target of 1.5 s. It took 0.8 s on the local disk.

One round of `bench/programs/run.py` under a load of 90 gave 5.4 s warm and 6.2 s cold for ccache, against 0.9 s locally.
Without ccache it gave 7.8 s warm and 7.9 s cold, against 7.8 s locally. The load slows the compiles themselves, which
hides the pool's cost, so that row must be measured again on a quiet machine.

What remains:

- Ninja still makes about six round trips for each job, in turn, which is 1.3 s for 220 jobs before any
  `fsync`, loss or processor time. Two are the `unlink`, which a workstation cannot commit behind its caller.
- A `stat` of a directory recalls its pending versions, since naming one changes the directory's time. Setting the time
  when the version is saved would spare that. It was not tried.
- A job takes 23 to 25 round trips, of which about 16 are its commits: two times set, two closes, a lock, a reservation
  and a rename. No directory is claimed, since each is changed too little or by too many.

## Bursts

A task of `true` cost 7.6 ms of processor time in its sandbox, against 4.9 in version 0.1. The new costs were the check
of the machine (0.5 ms), the sandbox's own root (0.4 ms) and copying more mounts (0.2 ms, and more to free them). Mounts
matter more than that says, since Linux copies and frees them under one lock for the whole machine.

Each was switched off in turn, on two processors of eight slots. Without `/etc`'s folders, four runs gave 691 to 948
tasks a second. With them they gave 570 to 795, without the check 458 to 687, and without the own root 466 to 664.

So folders of `/etc` with up to eight files and folders are now copied, which takes 83 mounts to 39. A job's `/etc` had
the same 1,562 lines of names, modes, links and checksums before and after. Each copied file adds a `statx` to the check,
so the launcher now makes one check for all the jobs that are waiting, ahead of its forks.

| Nine alternated rounds, medians | Tasks a second, of 400 | 16 tasks, ms |
| --- | --- | --- |
| Version 0.1 | 782 | 34 |
| Before | 420 | 59 |
| Fewer mounts and the shared check, one spare ahead (chosen) | 484 | 54 |
| The same, with a stock that grows to 4 | 471 | 57 |
| The same, growing to 16 | 389 | 48 |

The guess was that a larger stock would hide the builds. It moved the wait instead: a start's own mounts queued for the
lock behind the builds of spares. It is in `builds-growing-stock.patch`, and may yet win on a machine with idle cores,
where it was not measured. The rate is still far below that of version 0.1. The bottleneck is the number of mount calls
that a sandbox makes, about half of which build its own root, and the processor time of its two forks and its thread.
