# Who did it, and a history without holes

**Problem.** Nothing said who had overwritten or removed a shot. A rename or `chmod` left no record at all, so a scene that Blender saves, by renaming
the old file away, had an empty history. Snapshots will need the same records, with the tick at which each version ended.

**Where a move's record goes.**

| Option | Fault |
| --- | --- |
| An ordinary record, with a reference of its own | A rename across groups would owe a reference, and `forget` of the new name would free nothing |
| An ordinary record with a flag for "no reference" | Salvage, the search for doubted files and the sweeper all read `entry`. Each that missed the flag would add or drop a reference |
| A table of its own | `forget`, the sweeper and every reader would page through two tables |
| The same table, with the entry in another field | None of those readers sees it, with no change to them |

**Chosen.** The last. The file outlives the record anyway, since whatever ends it under its new name does so later, unless that is forgotten.

**What a move may show.** The first design showed every moved entry with its capability. Then `mv secret ~/private` would have left the file readable
for a day, and a directory for ever. So only a file that stayed in its directory, and whose name another file took, is shown. That is no more than a replacement shows.
A file that is moved away and back is not an earlier version of itself, or `wick restore` would do nothing after it.

**Where the author travels.** In every lookup and listing it would add about 16 bytes to each entry, in all caches, for the sake of `stat`. So
only the history call carries it, and `stat` makes that call too. A change gains no round trip. The leader turns account numbers into names when the history
is read, since letting clients do that would let any user list all accounts.

**The gate.** Planners always fill in the new fields, and `NameGroup::commit` takes them out again while the group is at protocol 5. Gating each planner would have missed the
entry that a rename brings from a group that was raised a moment earlier.

**Left out.** A workstation has no identity at the servers, so it shows as an address unless the reader's folder knows the node. A move leaves no line under its new name.
