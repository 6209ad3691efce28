# One run group, scheduled in its leader's memory

**The problem.** The first design split the queue into several replicated groups by job. But a slot can be given to
only one task, and fair shares, priorities, dependencies and warm caches all compare jobs with each other. Several
groups would have to divide the processors between them or bargain for slots, and every processor would send its
pulse to each, against a budget of 4 packets a second. The question was whether one group is enough.

**What was needed.** Five times the studio's peak is 167 jobs a second, and a backlog of 1 s tasks on 700 processors
is 700 a second.

**What one group does,** with three servers on 12 shared cores:

| | Measured | Against the need |
| --- | --- | --- |
| Jobs submitted, 256 at a time | A million in 66 s: 15,000 a second | 90 times |
| No-op jobs through real sandboxes | 1,200 to 2,900 a second, following the cores that the sandboxes had | 7 to 17 times |
| A million single jobs waiting | 1.4 GB in the leader's process | |
| The leader killed with those waiting | 4.3 s until a new job had run | Promise: 5 s |

At five times the studio's peak, on 1,012 nodes at 2% loss, a job waited 0.0 ms in the queue (0.1 at the 99th percentile), and its
commit took 1.7 and 2.2 ms in two runs, against 1.3 at the peak. So splitting could win under a millisecond of 30, and only
if that rise is the group's and not the shared machine's.

Several groups were not built, so there is no figure for them. The first limit to be met is the last row: a new leader
reads every unfinished job, so the stated limit of two million would take about twice as long. A million tasks in ten
frame jobs are ten records, and are submitted in 0.05 s.

**Where scheduling runs.** A deterministic state machine could schedule on every member, and a new leader would then
have nothing to load. But placement depends on who has answered lately, which only the leader knows, and a submit
would take one entry for the job and another for its attempt. So the leader decides in memory and the log holds plain
writes. The cost is that memory runs ahead of the log. Commands are numbered within a reign, the machine refuses a
gap, and any failed commit throws the memory away. There is no undo code.

**The probe.** A processor that has just died looks alive for up to 3 s. An attempt sent to it has an unknown outcome,
and by default is never retried, so every crash would cost jobs that never started. `Prepare` goes out beside the
commit, and `Start` only after its answer, which adds no round trip. Without an answer the attempt is withdrawn.

## Environments

An artist's environment is about 3.5 KB, and was most of what a finished job stored: 70 GB for a week of the peak, on every member. The store's LZ4 finds no repeats, since a block has 4 KB.

| Option | |
| --- | --- |
| Store each distinct environment once, by its hash | `PWD`, `_` and the like differ between one shell's launches |
| Zstandard with a dictionary, for the whole store | It would slow cold lookups of names, and neither the log nor a snapshot would shrink |
| **Store how it differs from a recent one of the same user's** (chosen, and the only one built) | A finished job fell from 4,260 bytes to 440. A base has a key for each user in place of a count, so sweeping can be repeated |
