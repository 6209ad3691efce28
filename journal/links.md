# Linking a file of another group

**The problem.** A link was two commits: a reference in the file's group, and then the name. A leader that died between
them left a reference that nothing would ever drop, and nothing could find it, because a rename takes an entry's
reference to any group. It was also slow: 2 to 4 times etcd's compare-and-swap, where other changes made 4 to 6.

**Options.** Only the last was built.

| Option | Why not |
| --- | --- |
| Commit an intent in the name's group first | Three commits |
| Mark the reference as provisional, and confirm it later | Still two commits in sequence, and four more keys written |
| Mark and sweep | Reads every entry, and must not miss one that is being renamed |
| Hold the file in its leader's memory, and add the reference later | A group that is down for longer than the hold loses a named file |
| **Owe the reference, and have the file's group call in its debts before it reclaims** | |

**Why it is safe with no clock.** A link checks the file and then commits. A file that had a reference at the check can
lose it only later, so the calling-in that comes before its reclaiming is later than the check too. The link's commit
is either before that, and its debt is paid, or after, and it is refused. A file with no reference at the check may have
been called in already, so the check itself commits and starts its grace again.

**The price.** Space is reclaimed only while all twelve name groups answer. So is the history of linked names ended,
since a reference must not be dropped before it has been added.

**Result.** See [the figures](figures-of-the-first-release.md#names). A link still makes a call to the file's group, and writes
four keys more than a symlink does.

**What the tests showed.** With the calling-in removed, two of the four tests of links fail. The one that races links
against the reclaiming does not, because a debt is paid in 50 ms and the grace is 35 s. It takes a debtor that is down for
minutes, on twelve servers so that the file's group stays up.

**Wrong guess: that loss slows links.** They had made 4.7 times etcd's rate without loss and 3.5 times with it. But those
runs came one after the other. Alternating on one cluster, four times over, links made 48,000 a second with loss and 50,000
without, while the VM itself drifted between 38,000 and 64,000.

A profile showed a second bottleneck beside the loop: the one thread that inserts into RocksDB's skip list took a third
of the process's time. Batches were sorted so that each insertion would start where the last had ended, but RocksDB does that
only with insertion hints, which were off. Turning them on saved about a tenth of a server's processor time. It gave no gain
in links beyond the drift, since the loop is as full as before.
