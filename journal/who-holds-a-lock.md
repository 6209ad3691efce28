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
So another's unlock publishes a sharer's changes to a saved file, and not a file that it is writing afresh. When the lock ends with its last close, no sharer has it any more, and all
that they wrote while they had it is published.
