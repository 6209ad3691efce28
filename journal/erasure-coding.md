# Erasure coding: a design that is not built

**The problem.** Three copies of 90 TB are 270 TB. If the 95% that is cold took 1.4 bytes for each, it would be 133 TB.

It was not begun because it cannot be landed in parts. The content record, every reader, the audit, salvage, giving way, the counts and `fsck` all assume that a holder has the whole
file. A half-changed one of those erases the last copy.

## What to code

| Option | For | Against |
| --- | --- | --- |
| Each chunk, into pieces of 32 KiB | Shared chunks stay shared | Eight seeks for a chunk, and eleven times the index |
| Each file, with whole chunks dealt round a stripe | A chunk stays a chunk: its hash, its leaves, the peers and the caches are unchanged | A file of 1.5 MB is on six servers, so six seeks. Under 2 MiB the parity costs over 1.4 |
| Volumes as they are | Readers do not change | The three copies of a file are in unrelated volumes, and compaction rewrites them |
| Within a server, across its disks | No protocol | A lost server still needs a second copy: 2.4 in all |
| **Packs: keep one whole copy, and code many files together** | A healthy read is as today, one seek on one server. Small files cost no more than large | A removed file's bytes stay until its pack is rewritten |

## Packs

A *pack* has eight data *columns* of about 256 MiB and three of parity, on eleven machines: 1.375, and any three may fail. That leaves one of twelve servers to
repair on to. With seven to eleven servers it is four and two, which is 1.5, and with fewer there are only copies.

1. A group's leader takes files that have not been saved for 30 days, in the order of their numbers. Each goes to the column of a server that already holds it, so no data moves.
   A column is a list of (blob, chunk) in tree order. A file larger than a column spans packs, which keeps it whole on its one holder.
2. Each parity server pulls the eight columns, verifies them against the files' roots, and computes its column with ISA-L. It stores that as an ordinary blob, with a receipt. So the audit, the scrub and
   many disks need nothing new for parity.
3. Another server rebuilds three data columns from the other five and the parity, and checks every hash. That proves the parity as stored, and the coder.
4. One commit enters the pack, and drops the other two holders of each file. It fails if any of those files has moved meanwhile.

A reader whose one holder is silent asks any server to rebuild the chunk, or only the leaves that it wants, since the code works on each byte's place by itself. That server needs the whole chunk
to vouch for leaves, so a degraded tile costs 2 MiB of reading. The reader verifies as today.

## The traps

- **Shared chunks.** A version's borrowed chunks must be in a column once, and stay while any version does. So a pack holds a reference to each of its blobs, a file that has a base goes to its base's
  server, and it lists only its own chunks. A chain of edits is coded only when its newest is cold.
- **Removal.** Parity depends on dead bytes. A pack that is a quarter dead gives its live files three copies again, and is then dropped. That makes the true ratio 1.375 to 1.83, so 1.4 holds only where whole shots
  are removed together. Packing by number favours that.
- **Going back in time.** A group that forgets a pack lists three holders of which one has the bytes, and would have the parity erased. Parity must stay until those files have their copies again.
- **Repair** reads eight bytes for each that it writes, though with no seeks. A dead server of 11 TB is 88 TB of traffic.
- **A cold file that turns hot** has one server. Peers carry most of such a load today.
