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

**What cannot be had.** A reply that has been written cannot be called back, and Linux's timeouts are relative. If the node is cut off or frozen,
the servers must go on without it, and a thread that is starved across that very moment then enters an old name. A node that runs drops it within 10 ms.
A frozen one leaves it for at most 0.2 s.

**Testing.** Starving a thread by priority is not repeatable. The test lists into a buffer that is mapped from a stopped mount, so
the thread stops between the reply and its first name for exactly as long as the test wants.

A trial with real starvation had eight readers at `SCHED_IDLE` share a core with two busy loops, while another machine made 118 changes. A reader on
another core saw 102 stale answers before, and none after. The slowest pair of changes took 0.6 s before and 10.8 s after, when the limit was 10 s.
