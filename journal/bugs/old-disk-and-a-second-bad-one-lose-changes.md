# An old disk and a second bad one lose changes in silence

**Found by** the outside check of release 0.1.0.

**Symptom.** A minority missed some changes, and all servers stopped. One holder came back on an old copy and another on
a blank or old one. The changes were gone and `wick status` showed no trouble, even when a third holder of five only
started late.

**Cause.** The old disk was trusted, so its answers counted, although its peers knew a later life of it than it did.

**Fix.** A member that hears of a later life of its own before it has recovered stops being trusted, like a blank one.
Five servers then wait for the sound holder, and three stall and name the two disks. This relies on a life's number
being saved before any peer hears it, which the reply to a fetch did not ensure.

A snapshot of a running server, which has not been restarted since, has the latest life. So a member whose own disk is
bad also needs a majority of the others that have recovered, or answers from all of them. With five, one sound holder is
then heard.

Such snapshots are now recognised too. A log counts its frames, and tells the count to a file in `/dev/shm`, to files beside
its data folder, and to its peers, which record it and pass it on. A disk that is behind any of them is distrusted.

**Why it is safe.** The evidence only ever takes trust away, which is the same as a blank disk, so a wrong or missing record
cannot make a member vote sooner. A count leaves only after its frame is synced, so no crash makes a sound disk look old. The
count stands still until some member has its answers, so an old disk cannot overtake the evidence while it waits. It then jumps
ahead, no sooner than the distrust is saved, so the evidence is neither lost by a restart nor used twice. Inquiries and answers carry
all counts, so what one peer says in the first round reaches the old disk before its answer in the second.

The first version jumped at once, as the independent check of the core found. Two servers that had started without their disks then
took the right ones for old.

A whole cluster that is put back on purpose now stalls as well, so it needed a way out: the file `accept-old-data`. The next leader
then skips numbers, as after `--give-up-on`. At first a bare majority went on from it, and the same check found that a fifth server with
newer data, started late, had the same terms and indexes for other entries. So until a leader has committed, the acceptance is saved and
passed on in answers, and recovery needs every voter, or a majority of the others that have recovered. The newest log and term then win.

**Still open, and cannot be told.** Let a majority go back as whole machines, or as whole folders and then reboot, to a moment
after the rest last recorded hearing from them. Every byte on every server is then what a power cut at that moment would have left.
No rule can stall the one and heal the other. The same holds with one of three blank. With five servers, waiting for all five would
catch two such disks, but then no power cut could be survived with one server dead, which is far more common.

That argument covers the servers' own evidence. A workstation or processor that outlived the snapshot may know of a later change, so it could be
a fourth witness. That has not been tried. It would need counts that the servers sign, since any client could otherwise stall the cluster, and it
could only stop a loss that had begun, since servers cannot wait for clients.

**Cost.** A write to memory for each frame, a sync of a small file each second while a cluster is changing, and a few bytes in each
envelope. Servers that are put back together stall until the operator accepts that. So do five servers after a power cut, if one is
blank and another is dead: the four cannot rule out that the dead one alone has a change, beside one unrecognised old disk.

**Test.** `OldDisks` in `tests/replica`, of which two are random, and `TwoBadDisks` in `tests/system/test_two_bad_disks.py`, where the open
case is expected to fail.

**Since then.** [Clients are witnesses](../one-history.md), so the open case is caught by any machine that saw a later change.
`test_a_command_tells_that_two_whole_machines_have_gone_back` is now an ordinary test.
