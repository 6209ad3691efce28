# Whether Linux may keep names

**The problem.** A mount could show an old name for 0.2 s after a paused, starved or memory-waiting thread ran again. Linux starts a timeout when
the asking thread applies the reply (`fuse_change_entry_timeout`), and no code of ours runs then. [Holds and stalls](late-replies.md) had narrowed that
to a mount that is paused too, is cut off, or waits over 2 s.

| Option | Verdict |
| --- | --- |
| More of the same: longer holds, closer looks at threads | Nothing covers a mount that is stopped |
| Timeouts only for directories, or under a claim | A directory can be moved, and a claim ends after 2 s of silence. It is the same bug |
| Timeouts only in sealed trees | The tree's own name and mode can change, and it can be revoked or erased. It would keep the invalidations for little |
| **No timeouts** (chosen) | Every answer rests on a lease that was checked after the call began |

Two threads that look up one name at once share a dentry, but the second revalidates it, so it never uses the first's answer.

**What went with it.** The record of cached names and their invalidation, the tracking of late replies, the nodes' holds, the stalls of jobs, the timer signal that
edited prepared replies, the bulk renewals, and three uses of `ESTALE` that made Linux look a name up again: about 1,500 lines. The renewals' helper was also why
`umount` could say "busy" after a scan. A suspend needs no warning any more, since leases count it. Leaders still honour the holds of 0.3.0's mounts,
which would otherwise become stale during an upgrade.

**Cost.** Medians of five runs in ms, on 1,406 files of this repository. Both builds ran side by side on a busy machine, over loopback.

| | With timeouts | Without | Asking a server each time |
| --- | --- | --- | --- |
| `ls -lR` | 32 | 144 | 1,955 |
| `git status` | 78 | 115 | 948 |
| `wick run -- grep -r` | 371 | 409 | |

**A pause that no clock shows** is still open. Only asking a server for every answer would end it, which is the last column. A mount does that while `wick-sleep pre` is in force.
