# What may follow a lost claim or a failed save

The outside check left five findings about the mount open, and the manual admitted two more. This entry has the cause of
each, and what was tried.

## A lock that was lost on the majority's side

SQLite on a workstation lost its lock during a partition, once, on nine VMs.

- *Wrong guess: the old leader judged the holder silent while it was itself cut off.* It counts silence only while it has
  its lease, which ends within 250 ms.
- *Wrong guess: the holder gave up after a change of unknown outcome.* Two runs of 330 s logged every revocation and
  doubt. In the second the workstation was never among the victims, and lost a lock only when most servers were.
- *Wrong guess: no lock was lost, and SQLite had fallen back to a read-only `open` after a timeout.* That can happen, and
  one unreadable file used to shorten the timeout of lookups too, which is mended. But it was not needed to explain this.

A simulated test that was written to show that all was well failed in its first round. The new leader recalled the lock on
a new channel. A node holds such a call until a server that granted one of its leases has confirmed
[that its clock has run](stopped-clocks.md). The only such server was the old leader, so the call waited until the claim's
2 s had run out, which is exactly the time of silence. The runs had probably missed it because a busy mount has leases from many
groups, and so many witnesses. A recall's answer rests on no lease, so that port no longer waits.

## An empty file that a frozen mount named late

The servers never name a silent holder's empty pending version, since its writer may not have begun. They dropped it, and
the holder saved it afresh when it woke.

| Option | Verdict |
| --- | --- |
| The servers name it where no file is replaced | Not built. A parent often closes its copy before its child writes, so a laptop that sleeps would show an empty frame |
| The holder gives it up | Not built. `touch done` would be lost although nobody had changed the name, or even looked at it |
| The holder names it if the name's version is the same | Not built. A name that is made and renamed away is absent both times |
| It stays on record until its name next changes (kept) | Exact, and costs one look in memory for each change |

Readers still see the old version while the holder is silent. The same work showed a sibling: if the servers had named a
file that was still open, its mount did not know, so removing or renaming it left the old name behind.

## Output after a failed save

A job's output waited for the saves before it to *end*, and not to succeed. It is now withheld from the first failure of a
change that had been acknowledged. Delivering it with the job's end was rejected, since a follower of the log would read
"written" all the same. The price is that the program's own error message is lost, so the report gives the cause.

## Logs that were missing

With every failed request logged, killed writers' logs were seen to fail after the 8 s timeout under a partition and under
a one-way cut, and so go into the history. None was seen under delay alone. Keeping such a draft under its name until it
can be saved was rejected, because its mount would go on showing it after another machine had replaced it. So it is given
up as before, and named in the background if the name has not changed.

A processor's crash turned out to be a log's too. Its periodic save woke after it had been closed and queued, raced its own
batch, and tried again with a draft that had gone.

## The file of zeros

The job's copy of a claimed directory did not hear that a pending version had been named. It still had the empty version
before it, so `truncate` extended that with zeros, and the batch carried no condition, because the copy is trusted. Every
change that a mount sends now passes through `Committer`, which updates the copy.
`test_a_file_that_was_pending_when_its_directory_was_claimed_is_seen_at_its_new_version` is that very sequence.

## Outputs in several directories

A transaction across groups could not create files, because its second phase must not fail. Having each group plan and
create its part in the first phase would need a new call between groups, and a way to undo a create. Pending versions
already create a file without naming it, so outputs are staged as those. That adds a commit and a transaction to a job
whose outputs are in several groups, and nothing to one whose outputs share a directory.

## A dead desk's many folders

A workstation that dies in `tar x` leaves a reservation on each of its latest folders, and `rm -r` waits 2 s for each: 12 s for 30, and a call that meets several can
time out. Revoking them together would fail closes in folders that nobody wanted. [Sharing the silence](lost-claims-shared-silence.patch) among a group's
reservations, so that each gets one more call, took 11 s, and was dropped. [Recalling them all at once](bugs/dead-workstations-tree-cannot-be-removed.md) ended the stall.
