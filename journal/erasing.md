# When a holder may erase a blob

**The problem.** A save is two steps: holders sign receipts, and then some group commits them. The writer does not
know the group when it uploads, since the path has not been walked yet. So a holder has bytes that any of twelve groups
may commit, at any time, perhaps more than once.

**Options, weighed on paper.**

| Option | Why not |
| --- | --- |
| Bind the upload to a group | An extra lookup before every save, on the path that matters most |
| A tombstone for each discarded upload | Twelve commits for each, and the tombstones need an expiry of their own |
| Ask every group about each new blob | 24 lookups for each file saved, nearly all wasted |
| Receipts that expire by the clock | Safety would rest on two machines' clocks agreeing |

**Chosen: a horizon for each holder, and one audit.** A group refuses receipts below the holder's horizon, so the
holder can raise it everywhere, list its blobs, and erase what is old and unlisted. The stamps are only ever compared
with stamps of the same holder. A replayed upload need not be detected, since the blob stays while any file lists it.
The same comparison finds missing blobs, destroyed files and copies that have moved, so there is no deletion message to
lose. The price is that space comes back in tens of seconds, not at once.

A holder that lacks a blob fetches it, and is never struck from the record first. Otherwise a disk that was merely
unmounted for one start would come back to find its copies unwanted, and erase them.

**What the random faults found.** Nine of the first 60 seeds failed, none by losing a file.

- Eight kept garbage for good, or counted it as damaged. The wall clock had been ahead in an earlier run, so some stamps
  were above any horizon that the holder would reach for hours. It now moves its clock up to any stamp of its own that it
  sees, and then waits a receipt's life before it raises the horizon.
- In one a reader was told `bad_capability` by a server that had opened its port but not yet added the storage service.

**A receipt for a disk that has gone.** A holder could be wiped after its receipt, restart, pass its first audit, and
only then be listed by a slow commit. The create returned with one copy, and `status` counted none short until the next
audit. Raising the horizon at each start would refuse such receipts with no new state, but stamps start from the wall
clock, so a clock set back would let them through. A receipt now names a random *run*, which a server tells every group
before it lists its blobs. Refusing would have made every restart fail the saves in progress, so the leader gets a new
receipt instead, from that server or another.

**Planted bugs.** The tests caught a skipped sync, an ignored horizon in the catalogue and an unchecked tag. They missed
an audit that ignores the horizon, and compaction that does not flush the index first, so a test and a check were added.

**Servers that keep restarting erased nothing.** The outside check saw `no_space` on disks that nobody had filled. Its
load keeps about 1.1 GB on each 3 GB disk on 8 cores, nearly all of it waiting to be erased. A server erased nothing in its
first 40 s: it had forgotten its horizon, did not trust its clock to raise one, and waited 35 s for drafts that might still
read from any blob. In the simulator, with a restart every 15 s, no byte ever came back. Now the listing brings the horizon,
the clock counts on from the newest stamp on the disk, and the index remembers which blobs their writers have released.
The first attempt used the newest stamp without counting on. With the wall clock set back it still erased nothing, since
stamps then advanced only while files were being saved. Unsealed uploads whose writers died still need five minutes of
one run.
