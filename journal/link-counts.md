# One count of a file's hard links

**The problem.** Each name kept its own count, and only a mount that had seen every name could change them all. So a `link` that
failed had raised the first name's count already, and two machines both held a lock that is taken as open(2) describes. The count never fell after 256
links, or when `wick rm`, a job or another mount removed a name. Such a file could never be written again.

| Option | Why not |
| --- | --- |
| Keep a count in each name, and let the servers list the names | Every link and removal changes every name, and every rename changes the list |
| Each group counts its own names, and a reader adds them up | Twelve calls for a `stat`, and a rename between two of them makes the sum too low |
| A count in the catalogue's record of the file | Symlinks have no record. One file can have unrelated names, from `wick ln` or a seal. A job's batch saves two names as two files |
| Make each removal a transaction with the count's group | A save or the naming of a pending version replaces an entry without having read it, and cannot wait |
| A set of members: joining is a step of the link's transaction, and leaving is recorded and reported | It was built first. The count was too high while a report was on its way, for a second after a failover or for a whole outage |
| The same, but the name is held until its report has been heard | A stored reply acknowledges the call before that, and a batch that removes a name and uses it again waits for itself |
| **A set of members, and the machine refuses a command until the sets that it changes are held** (chosen) | |

The fourth option was dropped on a wrong guess. A save need not read the entry that it replaces: the machine does, and its refusal tells the leader
which transaction to make. That one place covers saves, batches, jobs' outputs and the versions that the servers name for a dead machine.
NFS gives an exact count or waits for its server, so nothing less would do.

A draft that is renamed over a name, and a task's declared output, replace it on one mount before they do at the servers. That mount takes such
names off the count. Others still see the name, and count it. The test then found that they did so for a moment after the close too, while the draft was only a
pending version. So such a version marks the member, and a count first looks at marked names.

**Restoring.** A restored name used to be a file of its own, since nothing led to a last name that had become an ordinary file again. Members now
record their places, so a restore is a `link` from any of them. Never settling the last name would have cost every file that git has written a call at `stat`.

**Entries are settled lazily.** The last name goes on saying that it has others until a mount finds a count of 1 and amends it.
Every other check of `links` stayed as it was. The name stays in its set, or a descriptor of a removed name would show a count of 0.

**Cost.** The first `stat` of a hard-linked file on a node is a call, which is not batched or prefetched. Later ones cross FUSE, but are answered
from the node's cache. A link between groups is a transaction, where it was two commits. Removing or renaming a name whose set is in another group waits for four commits, and needs that group.
Files with one name pay nothing.

**Old data.** Names from earlier releases have no set, and two files from 0.1.0 may share an inode number. Only a walk of everything finds either. A server could make that walk by itself
after the upgrade, but a file that is renumbered while it is locked could be locked twice, and a name that moves during the walk would be left out of its count. So
it is a step of the upgrade, `wick fsck --renumber`, for when the cluster is idle.
