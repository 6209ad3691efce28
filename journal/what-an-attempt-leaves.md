# What an attempt leaves is kept by the servers

## The problem

Two things that a task does are right only if it goes on to succeed, and both relied on something that did not last.

- `mv in out` takes `in` away at once. The job's mount put it back after a failure, so a lost processor left neither name.
- A stamp outlives the dropped output that it describes. One bit in the output's entry said so, and another task's append replaced that entry.
  A log that did not exist yet had no entry to mark at all.

## Moved files

| Option | Verdict |
| --- | --- |
| Hold the removal back with the output | Two tasks could both take one file from a queue |
| A pending version at the old name | The servers would name it after any 2 s of silence, while the task goes on |
| A record at the run server | It cannot commit with the removal, nor be erased with the outputs' commit |
| A record in the name's group, applied by the command that raises the fence | The folder may have gone, and its parent may be in another group. A task may also have moved thousands |
| The same record, applied by the leader before it answers the fence (kept) | |

The leader is an ordinary client for this, so claims, caches and other groups need no new code. The link carries the step that erases the record, and is
refused without one, so a second leader cannot put back a file that another task has taken since. The outputs' commit carries the same step. If that
is in another group it is held, and the leader waits for the hold, since the commit may have been decided just before its own group's fence.

The entry stays in the history, where everything that counts references already finds it, and a flag keeps it from expiring.

It costs a job that moves nothing one empty scan for each group at a fence, and nothing if it succeeds. A move across groups makes the outputs' commit a transaction.

A process that was spawned outside the queue at first had no fence, and put its files back itself, which a lost processor cannot.

| Option for a spawned process | Verdict |
| --- | --- |
| Tie the record to a claim, which the name group recalls | Two seconds of silence would end a healthy process, and no leader asks unless somebody looks |
| One fence for each boot | A record whose name had been taken would stay, and bring its file back at the next restart |
| A record for each process at the run service | It needs an end for each success, and a lost reply leaks one |
| A fence for each process, and one count of slots for each processor (kept) | The mount's own putting back is deleted |

It costs a process with declared outputs one call at its start, and such a process no longer outlives 8 s of silence.

Two more faults showed on the way:

- The removal had no condition, and `not_found` was ignored. So two tasks that looked the file up together could both take it.
- The history called the old name removed, so `restore -r` brought back every temporary name that had been renamed onto an output. It now counts as replaced.

## Marks

A mark is now a record on the name, with a digest of the command, and a save says whether it builds on the last version. The environment is part of the digest. Without it,
`SHOT=1 ./log.sh` would clear the mark of `SHOT=2 ./log.sh`. With it, a run from another shell clears nothing, which gives an error and no wrong answer. A success clears
another run's mark only once that run has been fenced, since it may yet fail.

At first the record replaced the bit in the entry. `mv out x; mv x out` then cleared it, since the move back looked like a new version. So the entry keeps its bit as well.

A hard link dropped the bit, so `ln out x; rm out; mv x out` cleared the mark. A link now takes it along. That does nothing for a link from before the failure,
and a link set does not know its names. A bit in the set would make each mark a transaction across groups. Instead the name keeps its record when a file
with several names leaves it, and recognises that file if it comes back with the same time.

A missing output is marked ahead of a stamp only if the task appends to it. Marking all would cost each new frame a commit. After a failure all are marked.

## What cannot be decided

`[ -e stamp ] || { echo first >> log; touch stamp; exit 1; }; echo second >> log` succeeds at its retry, without `first`. Each remedy harms a sound task that makes the same calls.

- Failing the retry fails every task that logs and keeps a checkpoint, for ever.
- Adding the dropped lines doubles those of a task that looks at its checkpoint, and then starts again.
- Comparing the lines cannot tell a skipped one from one with another time in it.

So the retry's report names the output. That costs a task one lookup at its end for each output that it only adds to.
