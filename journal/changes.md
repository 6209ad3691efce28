# What has changed

**Problem.** `wick history` answers for one name. Nobody could ask who had emptied a shot, and a tool that waited for frames had to list the tree again and again.

| Option | Verdict |
| --- | --- |
| A log of changes in each group | Every change pays for a second record, and a reader's rights must be judged for each line, by climbing through other groups |
| One cursor for each group, and the servers find the directories under the root | It needs ancestors as of each change, and moves take no lock that would date them |
| **One cursor for each directory, kept by the client. The groups only say where to look** | Chosen. It shows nothing but what a capability for that directory could list, and a lost hint costs a reading, never a change |

The price is that the client walks the tree once, and reads a changed directory whole. So a follower of a folder with 100,000 frames is slow, and rests in proportion.

**What the history lacked.** A moved file keeps its author, so one that was moved in from outside looked like a save by somebody else. Entries now say who moved them. The removal that a mount sends as half of a rename
looked like a replacement, and an outgrown log like a removal, so those have a bit each.

**Moves.** The halves of a move are read from two directories, in either order. With one parent for each directory, an old reading could take a tree away from its new home for good. So the client keeps a set of homes, and drops
a directory only once that has been empty for a whole further round.
