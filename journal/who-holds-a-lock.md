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
