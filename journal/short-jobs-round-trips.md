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

## Habits

A file's claim was asked for at its `open`, so its `close` waited for a commit. A job now claims ahead the names that the last of its kind wrote.

| Design | Outcome |
| --- | --- |
| An ordinary claim | Its grant sets the directory's time, so a job that wrote nothing made `make` rebuild |
| A claim that neither sets the time nor hides it | Not built. A reader could see an old time after the job's `close`, and Python's importer trusts that time |
| A claim that sets no time, and that readers of the time recall | Chosen. While it stands nobody caches that time, so a kind of job whose guess was in the way stops guessing for a while |
| Claiming at half the time at which the last job needed the name, or 250 ms before it | After a cold run, the guess came after the `close`. It is now 1 s before |

A node that had a whole directory still cached its time from a lookup of another name there, as it also did beside a pending version. Every reply now says if the time is hidden.

Round trips at the processor, read from traces of single jobs before and after:

| Change | Saves |
| --- | --- |
| The claim is ahead of the `close`, or of an exclusive create | 2 for each file |
| It answers the job's lookup of the name | 1 for each file that the command does not name |
| The batch goes at the last change, not at the first file's `close` | 3 for `make`, which looks at each object that it has made |
| No busy directory is claimed within three changes of the end | 2 for `lld`, when the claim was refused |
| A guess also covers the name's removal | 4 for `gzip`, and for `as`, which removes its old output |
| A guess for a `mkdir` brings spare numbers | 2, and 1 for the lookup that follows |
| A name like the last job's temporary one is claimed beside Linux's lookup of it | 1 for each |
| A claim on a new file's name serves as the directory's occupancy | A commit, for which a batch sometimes waited |

## Passing files

The history must have every closed file. So removing or emptying a queued one waited 2 round trips for its batch, and then 2 for the removal or for a new
claim. Such a file now stays in its batch, which saves and removes it in one commit. That saves 4 each time: 8 for `ar`, and 4 for `strip` and `lld`.

- Putting it straight into the history was weighed. But another machine can save over a reserved name, and the removal must take that version away too.
- The first build lost versions, which its simulated test showed. All of a command's names shared one version, and the history is kept by version.

## Reading the outputs

A mount took a round trip for each output's name, and one for its bytes. The leader now keeps a job's carried files for 2 s, and the first lookup of
any brings them all, under its lease. That is 1 in place of 4 for `gcc -MD`. A client with no lease saves 1 for each file.

A client that read 80 outputs became worth a lease midway, and then fetched each name of the path in turn. It now does that in the background: 6.4 round trips, from 10.8.

## In all

One run of each version, side by side on an overloaded machine, so the counts include time spent waiting for a core. The later version also has the work on
a job's start. The mean of `round_trips.py all --rounds 3` fell from 17.6 to 12.4, where `true` takes 7.

These are the studio's overheads at p50, divided by a round trip of 20 ms, with no loss and 12 processors. A longer round trip misleads, since an idle channel
then starts slowly. `python` is left out, since its local time varied by more than its overhead.

| | gcc | clang | toolchain | wrapper | make | link | unpack | render | filter | script | query | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 9.7 | 11.6 | 15.4 | 10.6 | 36.3 | 20.9 | 24.2 | 12.3 | 12.3 | 11.4 | 12.7 | 12.7 |
| After | 7.7 | 8.0 | 9.6 | 6.5 | 11.9 | 16.0 | 17.2 | 11.7 | 12.2 | 8.5 | 9.4 | 9.7 |

## What remains

- A temporary file with a random name costs 2.
- A `mkdir` whose directory goes to another group costs 6.
- An output of over 32 KiB, or one of more than four, costs 1 more to upload and 1 more to read.
- While a guess stands, the job's own listing of that directory costs 1. So does each look at its time, unless the node had that
  beforehand and nobody has changed the directory since. That is up to 3 for `make`.

## What was weighed, and not built

- **Letting `close` return before its claim is granted.** It would need no guess, and an isolated job tells nobody of its close. But the job can
  read. It closes `mine` and finds no `theirs`, while another machine makes `theirs` and finds no `mine`. Linux answers that read from its cache, so it cannot be made to wait.
- **Claiming all names of one shape,** such as `stXXXXXX`. Every node that has cached an absence in that folder would have to drop the whole folder.
- **Keeping the whole map on the workstation.** Maps merge by version, so one from before a restored backup would never be replaced. Only ports and addresses are presumed.
- **Committing the result beside the last batch,** to save 1. The waiter could then be told of a success that a new leader calls a loss, unless the name group kept a receipt for each job.
- **Bringing outputs back with the answer.** A lookup that begins after the answer must still ask, or hold a lease. And the
  reader is usually the mount, which is another process than the one that has the answer.
