# Snapshots

**Problem.** A studio could not get yesterday's show back once the history had expired, and `seal` and `export` failed on any shot that was being rendered. A tree spans
groups, and the two halves of a rename get different versions, so no time is an instant.

## What a snapshot keeps

The first design pinned the history: an entry is in a cut if `version ≤ tick < ended_at`, and the sweeper spares such records. It was dropped on reading the code, before it was built.

| | Pin the history | Copy on write, in a table of its own |
| --- | --- | --- |
| A lookup | Scans the name's history, which a log makes as long as it likes | One seek |
| Who must know of snapshots | The sweeper, `forget`, the dismantling of sealed trees, `destroy`, and every writer of an event | One wrapper around the command's transaction |
| A rule that is missed | Loses a snapshot's file | Cannot be missed by a writer. The one place that lets go keeps whatever it doubts |
| A replaced file | Nothing more | One more record and reference, once for each cut |
| Trees without snapshots | Pay for moves | Pay for every first change after a cut, until the copy is released seconds later |

**Chosen.** The copies. The last row is the price: the machine cannot know a directory's ancestors, which lie in other groups. Overwriting 40,000 files took 17.7 s with no snapshot and
21.6 s just after one, in one run each on a very busy machine. New names cost nothing, and no change gains a round trip.

## Taking the cut

A model of the first design showed that it needs a drain, a pause and a last check: without each, 8,937, 24,394 and 455 of 50,000 snapshots were wrong. It had leaders say whether they had stayed paused.
The machine now decides that, by noting any write between the two commands. So the pause is only a way to make rounds succeed, and a failover in the middle needs no rule. Only decided transactions are drained,
since an undecided one has changed no name.

Claims of isolated jobs are not recalled. Nobody can know of a change that is still behind a job, so the cut is an instant at which that job was a little slower. Recalling 700 processors' claims for each
snapshot would have cost the main job, and one dead processor would have cost each snapshot 2 s.

**What the random test missed.** It caught a copy without a reference, and a release by the present parents. It did not catch a cut through a rename, or a blind confirmation, in three seeds each: the
two checks cover for each other, and a round that outlasts its pause has mostly timed out already. Both now have a staged test.

## Smaller choices

| Question | Choice | Why not the other |
| --- | --- | --- |
| Who answers for `.snapshots` | The client, once the name is absent | Caches that hold a directory whole would say that it is absent, and 0.4.0 would see object numbers that it cannot route |
| Does it always exist | Only with snapshots | `rsync` of a tree that has such a folder would fail everywhere |
| `rm -r` of the top | It empties the tree, and fails there | The snapshots would go with the accident that they are for |
| A revoked directory | Its snapshots stay readable | Putting one freelancer out would have ended a shot's snapshots. A sealed copy stays too |
| Rights in a rollback | An unsealed form that only listings take | With only `r`, every file that came back could not be revoked, and links lost `w`. With `w` in ordinary frozen capabilities, each planner would need a check |
| Links in a snapshot | They have no rights | At first they led to the live directory, read-only. A guest who came after a link's removal could then read what was written there later. Asking whether the link still exists would miss a folder that was moved away with it |
| Whose rollback gets them | The taker's and the founder's | At first it was anybody's with `rwd`. A guest who came later could then destroy a file that had been moved out to a private folder |
| `restore -r --at` | The history's wall times, on the client | Ticks run hours ahead after a recovery. A moved file is looked for within the tree, so the restore gives nothing that was moved away |
| `seal` and `export` while a group is down | After 5 s they read the live tree, as before | They would otherwise need every group, where they had needed only their tree's |

**A wrong turn.** The groups' service was first given the number 71, and every cut came back empty. That number is a constant in `points.h`, in no `.proto`, and is answered before any service is asked.

## Figures

`bench/names/snapshots.py`, with three servers on four to six cores of a machine whose load was over 100. So these are upper bounds, from one run each.

| Seconds | 40,000 files | 400,000 files |
| --- | --- | --- |
| Create, during saves (five times) | 0.019 to 0.063 | 0.023 to 0.041 |
| Remove (eight times) | 0.006 to 0.017 | 0.008 to 0.022 |
| List all: live; in a snapshot; in one whose files have all been replaced | 0.5; 0.4; 1.3 | 3.9; 3.2; 7.3 |
| Roll back: nothing; every file | 0.5; 3.1 | 8.9; 55 |
| `restore -r --at`, with every file changed and changed back since, and a tenth changed again | 3.5 | 22 |
| `seal`; `export` | 2.7; 7.1 | 34; 48 |

A round logs three commands in each name group, and the name one more. The larger run left out the step "with no snapshot".

## Not built: `--frozen PATH`

A job can already work in `PATH/.snapshots/NAME`. To show a snapshot at PATH itself, these are left:

- `Borrow` must also give the sealed top, for a new field of the descriptor. The run service must renew it for as long as the job can be retried, and give it back. Borrowed cuts are limited to 2,048, so jobs must share them.
- A processor of 0.4.0 would ignore that field and read the live tree, so the queue must keep such jobs from it.
- `Committer::lookup` and `list_page` must swap the one entry, and swap the folders of declared outputs back. The shared index and Linux's kept names must be off for such a job, or keyed by the cut.
