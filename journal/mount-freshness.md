# Letting Linux cache names without ever showing a stale one

A FUSE round trip costs tens of microseconds and a path costs one for each component, so Linux's own name cache has
to be used. With no timeouts, a short compile of the studio benchmark had 640 ms of overhead. These are the ways in
which that cache could outlive a lease, and what closes each.

**The node is paused between choosing a timeout and writing it.** No check of the clock can be the last instruction
before the write. A timer signal can: it is delivered before the thread runs again, and its handler zeroes the
prepared reply. So the mount builds its replies itself instead of through libfuse. The timer is left running, which
costs one system call in 20 ms instead of two for each reply.

**Expiring a name can be undone.** Linux revalidates with no lock, and sets the new timeout when the asking thread
runs again, which may be after the expiry. Invalidating is safe from that, but breaks `getcwd` in a directory. The
first version therefore waited out the lease for a directory's name. The mount now remembers which threads it has
answered, and expires the name once each has sent another request or shows as asleep in `/proc`.

**A rename carries the old name's timeout to the new name**, which no lease covers. The old name cannot be invalidated
first, because the rename holds its directory's lock. The mount answers ESTALE once, and gives no timeout to the
lookup that follows. Files that it has just written get no timeout at all, so write-then-rename pays nothing.

**The thread that invalidates can deadlock a killed node.** It waits, unkillably, for a lock that a process holds
while waiting for this node, and it keeps the connection open. So it is started only while no request for that
directory is in hand. A request that arrives in the next microseconds can still get there first; the node would then
have to be killed before it answers.

**Linux does not check a directory's search bit for a name that it has cached.** So a name's timeout also rests on the
lease for its directory's mode, and a change to a directory's entry drops the names inside it. A `chmod` on the mount
itself holds the lock that dropping needs, so one that takes the bit away waits for the lease instead.

**Linux's timeouts stand still during a suspend.** Dropping every name on waking races with the programs that wake at
the same moment. The only cure is to hold none when the machine stops, so a script that systemd runs first has the
mounts give no more timeouts, and waits for the earlier ones. The test runs that script, and then stops the mount's
process to see who answers; no test suspends a machine.

Linux offers no way without such a script. A cached name is answered with no request, so there is nothing to check on,
and its timeout is counted in jiffies, which no setting ties to `CLOCK_BOOTTIME`. A timer on that clock does fire at
the wake, as ours does, but all processes thaw together. The kernel tells no process before it freezes them; logind's
inhibitors are notices from systemd, like the script, and miss a suspend that does not go through logind.

**A process queued behind another's call cannot be killed.** It sleeps on a lock of Linux's, and sends no request to
interrupt. So while a call on a name has been stalled for 2 s, the mount searches `/proc` for a killed process that
still sleeps, and then fails the stalled calls. Answering a lookup with `ESTALE` was tried first, since Linux repeats
the call by itself and the innocent caller would lose nothing. But in the test the killed process was still queued
after the repeat, and the caller got the second `ESTALE`.

## Wrong guesses

- *tar was slow because of its commits.* `strace -c` put 1.5 of 5.2 s in `utimensat`. Setting a directory's time was
  announced as a change to the whole directory, and the call held the lock that dropping its names needed, so it
  waited out the lease. The time now has a notice of its own.
- *`default_permissions` is free.* It makes Linux want a directory's attributes for every path through it. They
  include the time, which is not leased in a directory that is being written, so each path cost a call to the servers.
  The mount checks modes itself.
- *Asking libfuse for parallel lookups turns them on.* Version 3.14 accepts the flag and leaves it out of its reply.
  A test found a process in state D behind another's lookup on a cut-off mount. The mount now adds the flag as the
  reply is written.
- *A direct write drops the pages that it passes.* Recent kernels do that, and hid that Linux 6.1 does not: there, a
  reader of a draft got zeros. The mount now drops them itself once a file has had a reader.
