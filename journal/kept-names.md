# Letting Linux keep a job's names

**The problem.** [With no timeouts](names-in-linux.md), each open crossed FUSE once for each part of its path. A warm compile with its headers five folders deep made
1,304 requests of its own node, and waited for the servers about once. A prototype that simply gave timeouts won most of that back, and was not safe.

**The choice.** An isolated job's names are a bet that the output gate settles. Nothing left the job until Linux had given every name back unchanged, and otherwise the command was run again. It [has been deleted](#why-it-was-deleted).

## When the bet ends

The first plan kept names for 5 s whatever the job did, and lost the attempt if one had changed behind a stopped node. But a job that has already printed a line or made a
folder cannot be run again, so that plan could turn a pause of 0.4 s into a failed job. Nothing else closes that gap: Linux answers while the node is stopped, and
whatever could stop the job in time can be stopped too. So all names go back before the first thing leaves, and the bet is never made again.

That made the rest simpler than expected.

- **The second run is local.** We had meant to add a kind of ending, for which the run service would spend no retry. But then `wick run` must keep its input for a replay, servers of 0.4.0 must be
  told apart, and spawned processes have no run service. A fresh sandbox inside the same attempt needs no change of protocol.
- **Any notice ends the whole bet.** Taking back one name is not enough for a folder: its mode guards the names in it, and a move changes where `..` leads.
- **A cut or a failover loses nothing, even if a name changes,** since the names go back while the lease still runs. Only a stalled node or keeper is ever late.

At first any change ended the bet, which kept the code for writing clear of it. But linkers, archivers and `> out` open their output before their inputs, and gained nothing: a link made 3,910
requests where it had made 4,096. Worse, `cat part.* | sort -o out` went from 931 to 1,744, since all its names lay in the locked folder. Now a change of other names goes ahead until it reaches the gate. Claims, reservations
and occupancies wait there too, because others can notice them. So the bet outlasts only a write that a habit has guessed.

## How a name is taken back

| Option | Verdict |
| --- | --- |
| `FUSE_NOTIFY_INVAL_ENTRY` | It detaches the entry. `getcwd` then fails, `/proc/self/exe` says "deleted", and unused files lose their pages |
| The same with `FUSE_EXPIRE_ONLY` | Harmless, but not in every Linux 6.1. It needs the folder's lock, and a `mkdir` holds that while it waits at the gate for this very notice. A node that is killed during the wait leaves a thread that never ends |
| `FUSE_NOTIFY_INC_EPOCH` | Needs no lock, but detaches as the first does, and came with 6.16 |
| Short timeouts that run out by themselves | The first change would wait for them, and a late thread starts its timeout late |
| Stopping the job while a change holds the lock | Programs see that, as `EINTR` and in `waitpid` |
| **Having a thread in the sandbox look the names up again** (chosen) | One request for about 24 names by a listing, or three for each name in a locked folder. It works on any kernel, and that thread holds no descriptor of the connection |

**Late answers.** A thread that has been answered with a timeout, and has not run yet, would undo the taking back. We considered giving timeouts only to first lookups, which
a folder's lock orders, or only to the keeper's own thread. Both fail when two threads walk one path: the second revalidates, gets no timeout, and overwrites the first's. So every answer may
have one, and the mount waits for proof that it has been applied. A thread's next request is that proof nearly always.

**Wrong guess: that a blocked thread soon moves on.** Sixteen threads that make folders side by side all get the parent's name, and then queue for its lock behind one whose `mkdir` waits for them. One run in six stood still until
the limit, and was run again. The mount now reads where a blocked thread sleeps, and knows Linux's waits for that lock. A place that it does not know still costs only time.

## The result

`bench/programs/waits.py all`, warm, at a round trip of 1 ms, on a machine that was too busy for times. Requests include the releases and listings that no job waits for.

| Job | Requests: before; after | The node's core-ms: before; after |
| --- | --- | --- |
| `true` | 4; 4 | 2; 2 |
| `gcc` | 1,304; 358 | 37; 16 |
| `numpy` | 1,280; 390 | 52; 30 |
| `numpy-redirected` | 1,395; 447 | 73; 47 |
| `libraries` | 1,977; 442 | 54; 18 |
| `link` | 4,096; 1,520 | 90; 33 |
| `ar` | 6,580; 1,791 | 156; 49 |
| `unpack` | 1,794; 1,652 | 70; 63 |
| `zip` | 1,942; 1,854 | 49; 47 |
| `git` | 889; 455 | 22; 14 |
| `grep` | 2,819; 1,795 | 74; 50 |
| `find` | 662; 662 | 28; 19 |
| `perl` | 915; 244 | 37; 19 |
| `flake8` | 647; 185 | 30; 14 |
| `meson` | 1,648; 494 | 59; 33 |
| `pygments` | 438; 186 | 23; 17 |
| `cmake` | 4,886; 4,882 | 159; 165 |
| `sqlite` | 20; 34 | 7; 8 |
| `cat` | 931; 636 | 34; 23 |

The compile opens 137 files. Before, it waited about eight times for each, and now at most 1.3 times. With the node, keepers and threads stopped or starved at random, and a kept name changing three times a second, 55 of 300
jobs were run again, none failed, and none showed a stale answer.

**On Linux 6.1,** emulated on a busy host, an open waited once, and names came back without a second run. But leases often ran short there, which ends the keeping, so the test of that count failed.
The test of `..` failed once, with its message lost, and then passed. It did not yet allow for a second run, which finds its folder gone.

**What gains nothing.** A job that commits early, as `cmake` and `tar x` do, is as slow as before. 4,000 of `cmake`'s 4,900 requests are lookups of its own new folders. `zip` also ends the bet early, and `sqlite` locks at once, so it only pays for the taking back. A declared output takes a claim at its first change,
which ends the bet too. Absences are not kept, since neither way of taking a name back reaches one.

**The other guesses stay.** Names given ahead pay again: the compile makes 35 lookups for its 137 files. Habits now also decide whether a job that writes first keeps its names. A slot that keeps its sandbox was not built.

## Why a workstation keeps no folders

The idea was to keep only folders in Linux, and check them all at the one request that every call still makes. Some calls make none. With a folder's name kept and the node stopped,
`open` with `O_PATH` succeeds, `readlink` gives `EINVAL`, and so `realpath` confirms a folder that has gone. `cp` and `mv` open their target folder with `O_PATH`. Linux's retry after `ESTALE` starts again from
that descriptor, not from the path, so they would write into a folder that had been moved away before they started. The mount cannot refuse that either, since it looks just like a shell that
was inside the folder before the move. Only a gate makes such answers harmless, and a workstation has none. Nor does a job with the network.

## Why it was deleted

"A place that it does not know still costs only time" was wrong. On Linux 7.3 three such places had new names, so [a job with no fault was started twice](bugs/a-job-was-started-twice.md).

| Option | |
| --- | --- |
| Add the three names | The next kernel renames others. A name that matches by mistake would leave a stale entry |
| Wait for ever in place of the second start | Threads that queue for a folder's lock would hang the job |
| Fail the attempt in its place | A sound job would fail, and so would one behind a pause of 0.4 s |
| **Keep no names** | Linux never says that it has applied an answer, so nothing else is exact |

The returners and the second start went too. The output gate stays, for a clock that has stopped. [The patch](kept-names.patch) brings it all back.

`bench/programs/waits.py --rounds 2`, once on each side of the deletion. The machine was too busy for times.

| Requests | `gcc` | `numpy` | `libraries` | `link` | `git` | `cmake` |
| --- | --- | --- | --- | --- | --- | --- |
| With kept names | 389 | 508 | 444 | 1,501 | 527 | 4,877 |
| Without | 1,304 | 1,280 | 1,977 | 4,096 | 889 | 4,885 |

Software in a sealed tree still has its names kept, since those never change.
