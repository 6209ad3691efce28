# Letting Linux keep a job's names

**The problem.** [With no timeouts](names-in-linux.md), each open crossed FUSE once for each part of its path. A warm compile with its headers five folders deep made
1,304 requests of its own node, and waited for the servers about once. A prototype that simply gave timeouts won most of that back, and was not safe.

**The choice.** An isolated job's names are a bet that the output gate settles. [The internals](../docs/internals/mount-freshness.md#kept-names) have the rule.

## When the bet ends

The first plan kept names for 5 s whatever the job did, and lost the attempt if one had changed behind a stopped node. But a job that has already printed a line or made a
folder cannot be run again, so that plan could turn a pause of 0.4 s into a failed job. Nothing else closes that gap: Linux answers while the node is stopped, and
whatever could stop the job in time can be stopped too. So all names go back before the first thing leaves, and the bet is never made again.

That made the rest simpler than expected.

- **The second run is local.** We had meant to add a kind of ending, for which the run service would spend no retry. But then `wick run` must keep its input for a replay, servers of 0.4.0 must be
  told apart, and spawned processes have no run service. A fresh sandbox inside the same attempt needs no change of protocol.
- **Any notice ends the whole bet.** Taking back one name is not enough for a folder: its mode guards the names in it, and a move changes where `..` leads.
- **A cut or a failover loses nothing, even if a name changes,** since the names go back while the lease still runs. Only a stalled node or keeper is ever late.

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

## Why a workstation keeps no folders

The idea was to keep only folders in Linux, and check them all at the one request that every call still makes. Some calls make none. With a folder's name kept and the node stopped,
`open` with `O_PATH` succeeds, `readlink` gives `EINVAL`, and so `realpath` confirms a folder that has gone. `cp` and `mv` open their target folder with `O_PATH`. Linux's retry after `ESTALE` starts again from
that descriptor, not from the path, so they would write into a folder that had been moved away before they started. The mount cannot refuse that either, since it looks just like a shell that
was inside the folder before the move. Only a gate makes such answers harmless, and a workstation has none. Nor does a job with the network.
