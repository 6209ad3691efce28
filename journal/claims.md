# One lease that can be recalled

## The problem

Locks were refused, so SQLite, HDF5, cargo, go and Meson did not run, and gcov counted 43 runs of 200. `O_EXCL` had
reservations that cost a commit every 1.5 s and could only be waited out. Rule 5 of the drafts needed a pending version.
And a job waited two round trips for every create, close and rename. All four need the same thing: to be the only one
who may act on something, without asking each time.

## Choices

None of the alternatives in this section was built.

- **The leader calls the holder.** A long poll from each holder would pass any firewall, but 700 idle processors would keep
  calls open, and would have to notice each failover. The price is that servers must be able to reach a mount.
- **A claim never expires.** An expiry needs renewals, and would fail a long render for a cut that nobody noticed. Instead
  the holder's belief expires, and a read renews that.
- **2 s of silence,** not the caches' 400 ms. Losing a cache lease costs a fetch, and losing a claim fails an attempt.
- **Numbers for new directories come with the claim.** The alternative was a provisional capability, to be replaced at the
  commit in every inode, request and table that had copied it.
- **A closed file stays a draft until its batch commits.** Drafts already stood in for their names, so reading, renaming
  and removing one needed little new code.
- **A file that is locked and mapped goes to one machine at a time.** Refusing it outright would have broken WAL mode on a
  single workstation, where it is right.

## What it gained

Counted from a timeline of the mount's calls at a round trip of 20 ms, the write side takes these round trips:

| Job | Round trips |
| --- | --- |
| `tar x` of 80 files in 5 new directories | 6.7: `mkdir` 2, uploads 2.4, the batch 2.3 |
| 200 files in an existing directory | 11: the first file 4, the claim 3, uploads 1.4, the batch 2.7 |

The released code took 425 for the second. Times were measured at 2% loss and 1 ms, on a machine whose load was between 45
and 155, so they are rough. The studio's `unpack` on 16 processors had an overhead of 86 ms at p50: 18 in running, 26 in
saving, and 30 in the workstation's reading. `python3 -m venv` took 5.1 and 5.3 s against 5.2 locally, at the highest load. At a lower
load, and before its directories shared their spare numbers, it took 6.5 s against 3.6.

## What failed

- **Carrying a batch's small files in its commit** (`commit-behind-carried.patch`) was expected to save the uploads' round
  trips. With 80 files of 4.5 KB on average, the medians of the time from the job's exit to its commit were:

  | Small files are uploaded | Carried at the exit | Saving, ms | Whole job, ms |
  | --- | --- | --- | --- |
  | After 2 ms | None | 11.3, 12.9 | 87 to 109 |
  | After 2 ms | Up to 64 KB | 14.6, 13.2 | 84 to 101 |
  | After 50 ms | Up to 1 MB | 18.0, 16.8 | 87 to 89 |
  | After 50 ms | None | 16.0, 17.8 | 77 to 87 |

  The bytes make the commit as much slower as they spare. Uploading early shortens the end, but shares the loop with the job's
  requests. The last row was chosen. One call that stores many files has not been tried.
- **Letting every close in a job return at once.** In a directory that the job had not claimed, a listing that began after the
  close missed the file, 3 times of 20. Frames that each write their file and then look for the others' could all have found one missing. Now
  only a claim lets a close return early, and an undeclared single output pays two round trips more than a declared one.
- **Trusting the claim that stood at the FLUSH to last until the RELEASE.** A recall of the directory, or a rename of the file, left
  the name unguarded in between. A child that keeps the descriptor makes that gap as long as a test needs, and another machine then
  missed the file. The same gap let two jobs each claim the directory that the other's file was bound for, and both failed after
  30 s. Such a draft now gets a pending version.
- **Two pending versions of one name** each recalled the other before being named, and both waited until they timed out.
- **Spare numbers for each new directory alone.** `venv` used up its first 16, and then waited for a commit at nearly every
  `mkdir`, since new spares served only the subtree that had brought them.
- **A ctime set by the servers at the commit** made `tar` report that files changed as it read them.

## Two machines that make one name

Each held Linux's lock on the directory while its call waited, and the servers waited for each to drop the name, which needs
that lock. Only a timeout ended it. So Linux now gets no timeout for a name that is changing, and a create first has it give up
one that it has. The first try also withheld the timeout from every directory that the mount had just made, which cost `tar` one more
request for each file. Eight frames that begin with `mkdir -p` went from 460 and 852 ms (cold, warm) to 53 and 45, with no loss,
across that correction and the coming of claims on directories. A loop on a `mkdir` lock still meets a timeout now and then.

## A change that outlived its lock

The outside check found, once in about 70 aimed runs, that a workstation's line had replaced its successor's. The holder had been cut off
during its unlock. Its draft had been checked for a lost lock when publishing began, and the lock's id was added to each change as it was sent.
Between the two lay an upload. When the mount learned of the loss there, the id was dropped, so the change went out unfenced, met a newer
version, and copied its edits onto that.

The first test of this passed without the fix, because nothing made the mount ask about its lock during the upload, and the servers then refused
the id as they should. With a neighbour's call to prompt the question it failed three times of three. Now each request and each publishing is
registered while it runs, and losing a lock refuses the later changes of those that it fences. Keeping the lost id on all the mount's changes
until those had ended would have been shorter, but would have failed other programs' changes too.
