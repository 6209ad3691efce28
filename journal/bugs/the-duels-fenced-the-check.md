# The duels fenced every client of the long check

**What happened.** `check.py --long` failed whenever its fault `duels` ran: for 15 s, 30 kinds of call were refused as `fenced`.

**Why.** The duels took their locks in the check's main process, and lost them on purpose. That process is the ancestor of every client. Since 0.5.0, commands, libraries and jobs
[work under their ancestors' locks](../../docs/guide/mount.md#locks), so the refusals were as the manual says. Only `--long` has this fault, and it had not been run since that rule came.

**The fix.** The duels run in a process of their own, which has no client below it. Their moves, their cut and every rule are as before.

The same can happen to users: a program that holds a lock on a mount, and starts others, stops all of them from saving when it loses that lock.
