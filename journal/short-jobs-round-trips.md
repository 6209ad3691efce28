# The round trips of a short job

## The problem

Thirteen short programs waited for 14 to 36 round trips in sequence, from `wick run` until a mount had read their outputs in a busy folder
(`bench/programs/round_trips.py all`). A profile of the nodes showed nothing above 1.4%. So every call, FUSE request and wait at the gate was logged,
and single jobs were read at a round trip of 30 or 40 ms. All counts are from a shared, very busy 32-core virtual machine.

## What was changed

Each gain is read from traces before and after, so it is that change's own.

| The trace showed | Change | Round trips saved |
| --- | --- | --- |
| `wick run` opened a channel, and asked for the map, before it knew the queue's port | It presumes the last command's leaders, and fetches the map meanwhile | 2 |
| It then looked its present folder up, which the processor does again | Only the processor does | 2 for each group on the path |
| The start waited for a verdict on that folder, after its lookup | The verdict on the last known folder is asked for at once | 1, on a processor that has seen the folder |
| Each change waited for a ping, to show that the machine's clock had not stopped | The change carries a forecast of its server's clock | 1 for each commit |

## What was built, and not kept

A file's claim is asked for at its `open`, so its `close` waits for a commit. [short-jobs-habits.patch](short-jobs-habits.patch) claims ahead the names that
the last job of the kind wrote, which saved 2 or 3 round trips for each file. It also learns which change is the last, which saved `zstd` 6. With it and the
changes above, the mean fell from 24.6 to 16.9, in one run each.

But a claim's grant sets its directory's time, so a job that wrote nothing made `make` rebuild. A guess needs a claim that sets no time, and that readers of
the time recall. Claiming at half the time at which the last job needed the name also failed: after a cold run, the guess came after the `close`.

## What remains

- Each new file in a shared folder waits 2 for its claim.
- A temporary file with a random name costs 2 for its reservation, and 4 to save and remove it. `ar`, `strip`, `zip` and `lld` all make one.
- `mkdir` in a shared folder costs 2.
- A program that reads 80 outputs through the library becomes worth a lease midway, and then fetches each name on the path in turn: 6 more.
- A cold processor reads the servers' clock at its first `create`, and fetches names in one round for each group until the profile has come.

## What was weighed, and not built

- **Letting `close` return before its claim is granted.** It would need no guess, and an isolated job tells nobody of its close. But the job can
  read. It closes `mine` and finds no `theirs`, while another machine makes `theirs` and finds no `mine`. Linux answers that read from its cache, so it cannot be made to wait.
- **Keeping the whole map on the workstation.** Maps merge by version, so one from before a restored backup would never be replaced. Only ports and addresses are presumed.
- **Committing the result beside the last batch,** to save 1. The waiter could then be told of a success that a new leader calls a loss, unless the name group kept a receipt for each job.
- **Bringing outputs back with the answer.** A lookup that begins after the answer must still ask, or hold a lease, and cached bytes need a verdict. And the
  reader is usually the mount, which is another process than the one that has the answer.
