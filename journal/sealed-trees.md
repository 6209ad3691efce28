# One connection for sealed trees

It has been [deleted](#why-it-was-deleted). `sealed-trees.patch` has its code and its page of the manual.

**The problem.** Each job has a FUSE connection of its own, so Linux starts it with no names and no pages. A warm import of NumPy, SciPy, pandas
and h5py sent 7,187 requests: 1,604 opens, 1,412 releases, 816 lookups, 690 reads and 812 listings. It slept 3,166 times, against 7 on ext4.
[Passthrough](profiles-and-shared-pages.md) had shared the pages, and was deleted for showing one user another's bytes.

**The result** of the design was 204 sleeps, nearly all for the folders above the tree, and 38 once busy folders were mirrored.
System time fell from 258 to 188 ms, against 160 to 183 on ext4, on a VM at a load of 110. A cold processor sleeps 5,400 times instead of 4,400,
since nothing gives it the names ahead. Warm jobs at first emptied their profiles, by making no requests.

## When to bind

| Option | Verdict |
| --- | --- |
| Before the start, by the job's profile | Every job would wait a round trip for that. A profile would also never unlearn a tree |
| Whatever that user's jobs have lately used | Each costs every job a walk and a mount, and in a large pool a processor rarely sees a user twice |
| At the first lookup, holding that request | A deadlock: the lookup holds the directory's lock, which mounting takes |
| At the first lookup, in the background | That walk is often the `exec` of the largest file, which is then not shared |
| **At the first lookup, which gets `ESTALE`** | Chosen. The second walk revalidates the tree's name with no lock, and can wait there. Other jobs pay nothing |

The first version let Linux remove a binding whose name had changed. An independent check found that `cat ../../config` inside the tree then read the
tree's own `config`, since `..` stops at a detached mount's root. A mount under a shared parent cannot be moved aside either. So such an attempt is lost.

## How to revoke

Invalidating a name takes its directory's lock and breaks `getcwd`. Expiring it needs Linux 6.2, and a late reply undoes that.
With `default_permissions` Linux asks for outdated attributes before any open or search, so outdating those is enough. That never blocks, and Linux
itself discards a late reply. Trust begins at the first read or lookup inside, when the inode certainly exists. Checking at the file's own lookup would
cost a cold `ls -l` a round trip for each name.

Dropping everything when a lease lapses would make each change of leader cost every processor its cache. So trust is judged again, and an attempt is
lost only if a lapse and a revocation coincide.

## Locks

With no opens Linux sends no release, and so never gives a lock back. Letting Linux grant `flock` would make it hold on one processor only, silently.
Refusing exclusive ones, as NFS does for a reader, was built first, and broke `flock "$0"`. Waiting until the job has the file open nowhere would deadlock
that very script. So the open file is marked with a local lock of one byte, which Linux removes at its last close, and the mount polls for that.

## Read-only trees that can change were not built

Their names could be kept fresh in the same way: outdate a directory's attributes at a notice, and compare its names before answering for them.
But a reader of such a tree is promised more than fresh names, and each of these needs its opens:

- Its shared lock must keep a writer out until the close, as for SQLite and HDF5. The library could swap the descriptor, but not that of a parent
  shell, so `flock -s 9` would silently hold nothing.
- A lock brings its open descriptors up to date, in pages that other users' jobs would be sharing. That was passthrough's bug.
- A follower of a log sees it grow, and a declared output's time depends on which sources the job has read.

So the index and the prefilling of names stay, for all that is not sealed.

## Times

`bench/programs/run.py imports --seal` ran three times on each of `646a6de` and `5791cf9`, in turns, on a 32-core virtual machine. Other changes lie between them too.

| Milliseconds | Before | After |
| --- | --- | --- |
| Local | 581 to 688 | 626 to 716 |
| Cold | 1,133 to 1,224 | 1,051 to 1,134 |
| Warm | 1,046 to 1,186 | 732 to 760 |

## Why it was deleted

The shared connection was a second file system, and had to repeat every rule of the first. The independent check of release 0.3.0 found
[seven rules that it had missed](bugs/sealed-trees-were-a-second-file-system.md), one of which lost a save.

| Option | Verdict |
| --- | --- |
| Mend each case | Not built. glibc's own walkers make their calls past the preloaded library, so the second device number cannot be hidden. With no opens, the connection cannot learn who has read a file either |
| Bind only for jobs that declare no outputs | Not built. It ends the loss and leaves the other six |
| **A job has one mount** | Chosen. By the table above, a warm import goes back from about 0.75 s to about 1.1 s |
