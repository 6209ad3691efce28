# Changes to the queue that do not fit in one log entry

**The problem.** The run leader logs everything that it has decided as one command, and an entry takes at most 8 MiB.
One failure cancels every job that depends on it, so no limit on requests bounds a command. A command that was refused
ended the reign. The next reign heard the same ending from the processor and decided the same, so the queue never ran
again. It was found by reading, and confirmed with 400 dependants whose records take 60 KB each: the simulation did not
end. A group that answered `busy` ended the reign too, and 60 submissions of 1 MB at once did that three times.

**The choice.** A command above 2 MiB is logged in parts, which the machine keeps aside and applies with the last. A
refusal for `busy` is repeated in its turn. The 400 jobs are then cancelled, and the 60 submissions end no reign.

**Not built.** Applying each part as it comes is simpler, but a crash would leave a job's record and its tasks in
disagreement. Cancelling a few jobs in each commit would need the unfinished cascade in the store. Raising the limit
only moves it.

## It was not enough: one command is one step

**The problem.** Parts kept each log entry small, but the leader still decided the whole cascade in one step, and each
follower applied all the parts in one. A failed job with 50,000 dependants of 240 frames held the loop past its lease.
Every new leader repeated the work, which gave over 600 elections in 40 s. Loading 19 million queued tasks did the same.
Each task that ended also visited all its job's dependants, which cut the scheduler from 1,700 tasks a second to 50.

**The wrong guess above** was that a cascade in several commits needs its progress in the store. A cancellation does not:
whether a task is cancelled is a function of its parents, and a new leader evaluates that for every unfinished job as it
loads them. Only taking a failure back needs a record, because it reaches jobs that have finished. That record is the
order itself, and carrying it out twice changes nothing.

**The choice.** All such work goes in slices of 4,096 tasks, behind one pacer that also commits what has piled up. A
dependant is looked at only when the verdict on the whole job changes, or when it follows frame by frame. Bit masks for
each 64 tasks answer "has any of these failed" without visiting the tasks.

| On a shared 32-core machine | Before | After |
| --- | --- | --- |
| Elections in the 40 s after a job with 50,000 dependants fails | over 600 | 0 |
| Tasks a second with no dependants, and with 50,000 | 1,700 and 50 | 1,140 and 1,909 (the difference is noise) |
| From `wick up` to a job having run, with 19 million tasks queued | a storm | 1.1 s as 190 jobs, 1.3 s as 79,000 |

**Three wrong answers had one cause:** "cancelled" was an event, and each command had its own code to undo it. A killed
job came back, a destroyed parent's failure vanished, and a pass that could not be checked was taken for a revoked one. Now
there is one rule, and `SteeringModel` checks it against a model that recomputes everything after each random step. The
owner's pass is checked where it matters, before each attempt starts.

**Considered and not built.** Not storing cancellations at all would make a cascade free, but the first release stored
them, and a job's state would then depend on parents that have long been forgotten. Stopping the walk of descendants at
jobs that did not change looks safe and is not: an earlier leader may have got exactly that far.

**Catching the next one.** Charging the simulator for store operations would have missed the loading, which was all in
memory. So it counts allocations and releases in each turn of every server's loop, and any cluster test fails above
300,000. The test of 6,000 dependants has 63,000 at most, and 2.8 million with the pacer taken out. The largest of the
other tests has 179,000. The first counts were mostly the simulator's own copies of its store, which are now left out. A loop
that allocates nothing is not seen.
