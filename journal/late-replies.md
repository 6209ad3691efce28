# Replies that Linux applies late

**The problem.** For 130 ms after a change had been acknowledged, a mount opened the old version. A listing's reply had the old
name, and Linux entered it late, since the listing's thread waited behind a lookup of an earlier name. That lookup waited at the servers for
the very change. A timeout starts when Linux applies the reply, and the mount had assumed that this takes under 30 ms. A
starved thread breaks the same assumption with a plain lookup, and with no notice at all, once an idle lease has run out.

| Option | Verdict |
| --- | --- |
| Listings give no timeouts | Ends only the first case, and loses what giving Linux a job's names ahead gains: 62 ms against 51 |
| Drop the names once the thread has moved on | Leaves a moment in which they are stale. Kept for when the leader cannot be reached |
| `FUSE_NOTIFY_INC_EPOCH`, which outdates replies on their way | Linux 6.1 lacks it, and it detaches every directory, which breaks `getcwd` |
| Give timeouts only to revalidations, which an invalidation does cancel | The mount cannot tell them from first lookups, and an absent name is never revalidated |
| **The leader holds changes back until the reply has been applied** (chosen) | Exact while the node is in touch. It costs nothing unless a reply is overdue |

**Holding makes a deadlock of the first case:** the change waits for the listing, that for the lookup, and that for the change. `ESTALE`
would free the lookup, but its repeat can win the race again. The listing's own entry is a right answer, because the change has been shown to nobody.
So the lookup gets that, and a listing gives no inode for a name that has no timeout, for which there would be no such answer.

**Knowing that a thread has moved on.** Most send another request within microseconds. Otherwise `/proc` shows it asleep, or its run time
grows. Any reader of a directory can ask for a hold, and everything that follows the change in its group waits too. So a hold ends after 2 s, as a silent claim does.

**Wrong guess: that a thread in state D may still be applying any reply,** with a limit of 10 s. The fault tests then stalled a group for those 10 s. Most likely a thread had
revalidated a directory's name and gone on to wait for a lock inside it, whose holder waited at the servers for the change to that name. Only a listing waits for other calls while it is
applied, so now only a thread that may be in `getdents` counts.

**Testing.** Starving a thread by priority is not repeatable. The test lists into a buffer that is mapped from a stopped mount, so
the thread stops between the reply and its first name for exactly as long as the test wants.

A trial with real starvation had eight readers at `SCHED_IDLE` share a core with two busy loops, while another machine made 118 changes. A reader on
another core saw 102 stale answers before, and none after. The slowest pair of changes took 0.6 s before and 10.8 s after, when the limit was 10 s.

## When the hold ends

The servers must go on without a silent node, so a thread that is starved across a cut, or for over 2 s, still enters an old name. We looked for a
rule under which that does no harm.

**No rule covers a mount that is stopped too.** The mount's `write` copies the reply to the asking thread, which adds the timeout to the clock when it
next runs, and Linux then answers from its cache. No code of ours runs between those steps. It is the paused machine, in which two threads are paused.

For a mount that runs, these are the ways to keep programs from a name. The times are the studio benchmark's median overhead in ms, in three runs side by side
with 8 processors each. The machine was so busy that only the large differences mean anything.

| Option | All jobs | `toolchain` | `unpack` | Verdict |
| --- | --- | --- | --- | --- |
| As it was | 16; 44; 30 | 50; 71; 72 | 86; 68; 59 | |
| No timeouts at all | 23; 50; 33 | 74; 101; 105 | 81; 76; 45 | Exact, even for a stopped mount. The shared index hides most of the cost in a job, but a workstation has none: see below |
| `default_permissions`, so that every path needs its folders' attributes. Those can be withdrawn with no lock, even from a reply on its way | 29; 60; 37 | 84; 102; 68 | 225; 254; 204 | Linux no longer asks the mount about `access`, so `test -w` would be wrong in every sealed or read-only folder. Its request equals `stat`'s, so it needs the folder's time from the servers |
| Invalidating the name beforehand | | | | It waits for the folder's lock, which the late thread holds |
| `FUSE_NOTIFY_INC_EPOCH` | | | | A listing reads the epoch only as it enters each name |
| **Stopping the programs** (chosen for jobs) | As it was | | | Exact, and free until a hold is about to fail |

On a workstation with no timeouts, `ls -lR` of this repository took 372 ms instead of 54, and `git status` 286 instead of 122. They take 23 and 13 on a local disk.

So on a workstation, a thread that is paused inside a lookup counts as a paused clock.

**Wrong guesses.** We expected no timeouts to be ruinous in jobs, as they were before the index, and `default_permissions` to be cheap. It was the other way round.
The first test of the stall also showed that a listing can sleep in state S, when its buffer is mapped from another FUSE mount. The mount had taken that for having moved on.
