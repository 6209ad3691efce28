# One checker for the five promises

Each layer had random fault tests of its own, and all passed. None ran caches, jobs, moving servers and spoiled
disks together, and none could run on real processes.

## Design

| Question | Chosen | Instead of |
| --- | --- | --- |
| Where do rules live? | In a pure function of the record, so a saved record can be checked again and the rules can be tested on records made by hand | Assertions in the clients, which the cache tests use. "No version goes back" cannot see half a rename |
| How are names checked? | A search for a linear order over each name, or each pair between which renames go. A family retires after 40 changes or 3 unknown outcomes, which keeps the search small | Comparing versions. A mount shows none |
| How are a job's starts counted? | It sends a datagram to the checker before it does anything else | A file in the name space, which the fence would refuse for just the attempts that matter |
| What is a crashed client? | Its threads are cancelled, and its calls in progress stay unknown | Killing a process, which the simulator and the real form would not share |

## What it found

These three came from the simulator, and each has a test that failed before its fix.

| Bug | Seen in | Fix |
| --- | --- | --- |
| **Half a rename.** The coordinator's leader died after deciding. Its successor had the other group remove the old name at once, while a cache could still, under the dead leader's lease, say that the new name was absent. Each name by itself was linearizable | 1 of 500 seeds | A new leader waits out those leases before it finishes a transaction |
| **A lost cluster.** A session watches two servers for moves. If both restarted together, neither could tell it of the other, and it was blind until a keep-alive 10 s later. If all servers moved in that time, a processor was lost for good, and its jobs never ended | 9 of 159 seeds | The kernel tells the locator when a group falls silent, and the locator checks its watches |
| **A server that could not come back.** With no copy of the locate table it knew only the addresses in its settings, and never asked its seeds | 2 of 159 seeds | It asks the seeds that its map lacks |

Twelve real trials of up to a minute passed. One of five minutes found two more things:

- **A server that did not catch up in two minutes,** from an old disk, at 10% loss with 1.7 ms of jitter. Bulk data
  moves at about 2 MB/s then (12 MB/s with the loss alone), and file repair shares it. Each part of a snapshot had
  3 s, and a late one started the whole copy again, which is the likely cause. A source that still answers now gets
  20 s. On the kept data, with no clients, the server then voted after 27 s, while repair went on; before, it was
  still waiting when we stopped looking at 24 s. [Two more causes](catching-up.md) came to light later.
- **A rule that was too strict.** A mount showed a name as absent 2 ms after another machine had seen it, while
  that mount's own rename had not yet returned. Linux holds the directory's lock then, so its entry cannot be
  dropped. The promise starts at the acknowledgement, so the checker now allows exactly this. The simulator's
  model of a mount drops its entry first, and so could never show it.

With batches added to the workload, the fourth seed showed **half a batch**. A change to a name was shown once the
caches had dropped *that name*, so a reader could see one name of a batch new, and a cache that was cut off could then
show another old. A rename within one group had the same fault, which no trial had met because every family's
directories lay in different groups. Now no name of a change is shown until all have been dropped.

## Wrong guesses

- The first fix for the lost cluster checked the watches when the kernel asked the resolver again. That cured its
  test and the first seed, but 11 of the next 500 seeds still failed: after a quick restart a call recovers on a
  new channel and never asks the resolver.
- The first fix for the lost server asked "any server", and it asked itself.
- Servers at first moved with no pause, three in 0.4 s. A session starts watching only after up to 0.6 s, so that
  is past what the design follows. They now move half a second apart.
- The first run of the planted bugs looked like nine out of nine, but the lost cluster was failing seeds then too.
  Once that was fixed, voting before recovery got through 60 seeds. It needs a bare majority, a disk that forgets
  and a second partition, in that order, so that became a fault of its own.

## Planted bugs

`tests/planted/verify` runs seeds from 1 until one fails.

| Bug | Seed | Reported as |
| --- | --- | --- |
| Skip the log's sync | 5 | The cluster does not serve again |
| Read after the leader's lease | 5 | 3: no order explains a lookup |
| Drop the reply table | 1 | 1: a refused change took effect; a job ran too often |
| Vote before recovering | 3 | An assertion in Raft, before the checker had its turn |
| Skip the wait for a silent holder's lease | 5 | 3: no order explains a lookup |
| Forget the last leader's cache leases | 4 | 3: the same |
| Ignore the fence | 2 | 3: an attempt published after it had ended |
| Skip a file's sync | 4 | Files stay short of copies |
| Trust the cache of permissions | 1 | 4: a forged capability was accepted |
| Serve without a lease | 24 | 5: an instance served after its successor |

Any change to the code changes what a seed does. With batches and new servers in the trials all ten were caught again.
Serving without a lease is the hardest: it passed 80 seeds on one build, and failed the 39th on the next.
