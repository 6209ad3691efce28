# When a file is finished: five rules in place of guesses

**The problem.** The mount [guessed which close was the last](mount-writes.md#which-close-is-the-last) by searching
`/proc` for other descriptors, among up to 64 descendants, and traced writers that kept only a mapping. An outside
check found a new wrong guess after each round of fixes: a child started by a thread, a 65th child, a writer that
`/proc` hides, a writer in another pid namespace. Each replaced a good file with half of one, or left an old version
visible. The cautious side was no better, since it deleted the log of every program that crashed.

**The choice.** Only RELEASE says that a file is finished, so publish then, and make up for the two things that it lacks.
Nobody waits for it, so others must be kept from overtaking it; and it names no process, so deaths are noted at FLUSH.
[The internals](../docs/internals/drafts.md) have the mechanism. The tracer and the searches are gone.

Median milliseconds for the close of a one-byte file, in two alternating runs of 60 closes, at 2% loss and a 1 ms round
trip, with the servers on tmpfs, on a busy 32-core virtual machine:

| | 7bee117 | With 10,000 other descriptors | Now | With 10,000 |
| --- | --- | --- | --- | --- |
| Workstation | 3.3, 3.4 | 106, 109 | 3.3, 3.2 | 3.2, 3.3 |
| Job | 3.7, 3.4 | 110, 103 | 0.11, 0.12 | 0.09, 0.09 |

The old code also read a writer's children at every write. Writing 1 MiB in 8 KiB pieces took 13 to 15 ms in those
runs, and takes 6 to 9 now.

**The price.** On a workstation each writer's close saves what is new, since it may be the last. A hundred runs of
`/bin/echo` into one redirection took 0.25 and 0.29 s, and now take 0.75 and 1.0. A file also costs two commits, but the
second is not waited for: 200 files from a shell loop spent 0.70 s in their closes before, and 0.63 now. So the shortcut
of naming a file at a close that can be proved the last was not built.

## Wrong guesses

- *Every FLUSH with new bytes must save.* A test that starts a program while it has a draft open showed that each
  `exec` closes its parent's outputs, and so saved half of each as a pending version. Whoever wrote has a close of its
  own to come, so an heir's close now saves nothing.
- *A log is interim only when the timer publishes it.* On a workstation the end of any child published it as final, and
  those versions filled the history. Every version of a log is now interim, and only the same open file outgrows it.
- *Only other machines can overtake a close.* The mount's own lookups do not ask it, so a second path to the directory,
  and the directory's time, showed the old state. They now pass the barrier too.
- *The mount knows a file's other names, since Linux has just used them.* Linux forgets an inode as soon as its name is
  invalidated, which each change of a link count does. The names are now remembered apart from the inodes.

## Hard links

| Option | Verdict |
| --- | --- |
| A record for each linked file on the servers, which all its entries point to | Not built: every lookup, lease and rename would gain a second object, often in another group |
| Each entry lists the others | Not built: a rename must change all of them, in directories that the mover may have no right to |
| A flag on each entry | Not built: git links a file and removes the first name, which would leave it unwritable for good |
| A count on each entry, lowered only with every name in view (kept) | The count can stay too high, which refuses a write but never loses one |

## `..` through a directory of mode 0

Linux resolves `..` itself. Before it does, it asks the file system whether the directory may be searched, and FUSE
answers yes with no request, unless the mount has `default_permissions`. The mount sees only the lookup of the directory,
which is the same request for `stat locked` as for `cat locked/../x`, and the first must succeed. From inside the
directory it sees nothing at all. The command and Python enforce no modes, and the preloaded library leaves such a path to
Linux.

| Option | Verdict |
| --- | --- |
| `default_permissions` | Right, and used with `--allow-other`. Linux keeps one timeout for a directory's mode and its time, and the time [is not leased](mount-freshness.md) while the directory is being written. On a quiet 8-core VM, `stat` of a file in such a directory took 127 and 150 µs against 4 µs, and 259 and 947 µs with packets delayed by 0.5 ms |
| The same, with a long timeout | Not built: other machines would show a directory's old time, which build tools and Python's imports rely on |
| Reading the caller's path from `/proc` at the lookup | Not built: it is the guessing that the five rules replaced, and misses a process that is inside the directory |
| Refusing in the preloaded library | Not built: the answer would depend on how a program is linked |

The name leads only to the parent, which the caller has just come from, so the manual lists it as a difference.
