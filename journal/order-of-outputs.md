# The order of declared outputs' writes

## The problem

[Brackets](outputs-and-locks.md) made a task's outputs count as written at its end, and guessed which names were locks. An independent check showed three silent faults.

| Case | Result, with status 0 | On one disk |
| --- | --- | --- |
| A task writes 1 under a lock, and then a workstation writes 2 under it | 1 | 2 |
| Both add a word under a lock that is taken by `rm` and given back by `touch` | One word | Both |
| Two tasks each write the other's output plus 1, under one lock | 1 and 1 | 1 and 2 |

## Options for the order

Only the last was built. The others were dropped by argument, and none was timed.

| Option | Why not |
| --- | --- |
| Compare the times of the writes | A clock would decide whether data is kept |
| Take a ticket at the open, on the claim that is made there | A program may open, lock and then write. A new output has no such claim |
| Fail if the name has changed at all | Frames that each copy to `latest.png` fail |
| Let every later write win, and succeed | A task sets a counter to 100, and a workstation then adds 1 to the old 5. That gives 6, which no order of the two gives. Linux hides a workstation's looks, so its blind write cannot be told from this |
| Store the ticket in the entry | It must not travel with a rename, and a removal leaves none |
| An intent, which later changes mark | Chosen. The servers decide in the commit, so there is no check before it and no retry |

The intent is needed only before the task tells anybody anything through the name space. Until then nobody can know that the write has happened, so it may count
as made at the end.

## Options for looks at another's output

| Option | Why not |
| --- | --- |
| Check all that was read, at the commit | All but one of the frames that list their folder under a lock fail. A change to a plain file under the lock fails the task too |
| Make the next taker of the lock wait | Frames that share a log run one by one |
| Make the look wait, if the looker holds one of the writer's locks | Chosen |

The look recalls the writer's guard, so the writer then needs the lock that the waiter has. For `flock` it tests the lock and ignores the waiters. A name has no owner
on record, so there it waits for two of a waiter's calls in a row. The second was sent after the first was answered, with the lock held.

The first build told of intents only with a listing's first page. On the writer's own node that page can come from the cache, and two frames got one number in 10 of 28 runs. With every page telling, none of 21 did.

Listings waited too at first, so that tasks which count a folder's files under a lock each got a new number. An independent check then found that ordinary renders failed.
Python lists its script's folder at each import. With the outputs beside the script, six frames under `flock` took 25.7 s instead of 5.6, chunks of three deadlocked until
half the frames had failed, and even `mkdir -p tmp; python3 render.py; rmdir tmp` failed the next frame. The two kinds of listing make the same calls, so neither may
wait. Listings now have [the coming names and their attributes](bugs/listing-under-a-lock-lacks-outputs.md).

## Tokens

Any name that a task takes away and makes again is now a bracket, whatever calls it uses. That includes the gap between two uses of a lock file. Taking only
a name's first change for the taking would miss a task that breaks a stale lock, or makes the token itself. So both readings are kept, and the one that contradicts
how the task leaves the name counts as its own lock.

## What cannot be decided

- **A turn that is passed by looks alone,** such as a stamp that the next one polls for. Until the task ends, whoever then reads the old version has done just what a viewer
  does, so the task cannot wait for it. Its later save is just what a deliberate overwrite is. Between tasks, `mkdir mine; ls; [ -s out ] || cp x out; rmdir mine` makes the
  calls of a frame with a scratch folder. A save before the task's end, and any task's read of the bytes that it rewrites, still fail one of the two. So does [a script that has got the old bytes](bugs/update-after-a-stamp-undoes-an-output.md).
- **A size from `fstat` of a log that is only appended to, under a lock file.** It is right for all saved lines. But the lines of tasks that end sooner go before this task's,
  and which those are is not yet known. Bash and C's streams make the same call before each first write, so failing or waiting would hit every `echo >> log`.

## Cost

A task that changes nothing after writing its outputs has no new call. Any other has one commit for each output, beside the mark's or the bracket's round. For a new output there is no
mark, so a change that waits for the servers also waits for what is left of that commit. Making a name again after writing an output now ends a bracket, which is one round.
