# The pool's memory as one cache

**The problem.** Peers served only [a crowd](crowds.md) on a file of 8 MiB, which was guessed from the times of arrival. For anything else the servers sent
a copy to each reader, or more, since slow reads were hedged. And LRU fetched everything again on each pass over a little too much.

## Who is asked

| Option | Why not |
| --- | --- |
| A home for each chunk, by hashing | What only one node reads crosses the wire twice, and every node must know the pool |
| The holder has a peer push the bytes | One and a half round trips, and a channel from each server to each node |
| Neighbours tell each other what they have | A few neighbours seldom have a given tile |
| A referral for each read | Two round trips for each tile |
| **A referral, and a map by which the reader asks a peer at the same moment** (chosen) | |

Only the last was built. A part's hashes come from a holder anyway, so the tracker hears of every read at no cost, and permission is checked in one place.

`bench/files/pool.py --processors 32`, once each, on a 32-core machine at a load average of 150, so only the counts mean much:

| Copies of 64 MiB that the servers send | Before | After |
| --- | --- | --- |
| One file, together; 0.2 s apart | 4.5; 32 | 1.5; 1.0 |
| Files of 4 MiB, in order; shuffled | 70; 40 | 2.1; 2.5 |
| Each reader's own quarter of the tiles, together; apart | 2.4; 32 | 1.4; 1.2 |
| Files of 64 KiB | 41 | 11 |

A reader who waits for a small file is never referred, so those still cost copies. Readers who want the same tile at the same moment still pay for a referral.

**A wrong guess.** One reader's report that a peer was silent first hid that peer for 30 s. A first call needs a channel and two verdicts, so a live peer was
reported, and the holder sent half of the tiles again. The time now starts at 20 ms and grows with each report.

**Silent peers** were at first waited out in turn, at 10 ms each. Once one is late, the others are now probed together. Over 30 seeds, the worst read past six
silent peers and a paused holder went from 35 ms more than usual to 25.

## What is kept

The least valuable of 16 random chunks goes. A fixed order, such as 2Q's, would have all the readers of one large file keep the same part of it, and the pool
no more than one node. A chunk with its header takes the allocator's 320 KiB. Charging only the written pages broke the bound on the heap, so a cache that is a quarter full copies it. So 950 chunks now fit in the room of 1,024, and a loop over
1,200 hits more than half of the time, where LRU never did.

**Not built.** A disk behind the memory. Nor does a node drop its copy of what Linux has cached: peers could not be served from there.

## Hurried reads

A holder [sends a job's first 12 MiB itself](peak-traces.md), which cost a copy of those for each reader. That saves about 10 ms, so it now ends after the job's first second, and when three nodes have asked
for the chunk within 250 ms. Prefetched files of 64 KiB now come from peers unless the job is in that hurry. `bench/files/pool.py --processors 16`, once each, on a saturated machine:

| Copies of 64 MiB that the servers send | Before | After |
| --- | --- | --- |
| Files of 4 MiB, in order; shuffled | 9.3; 5.3 | 1.9; 3.9 |
| The same, read at once by jobs that are launched one after another | 5.2 | 5.2 |
| Files of 64 KiB | 8.3 | 1.8 |

The first row's readers wait for each other, so the first second is what they gain by. The second row is the price that remains. A limit of three copies of a chunk for all time would
end it, but the studio's cold jobs arrive in just that way, and would each lose 8 to 19 ms.
