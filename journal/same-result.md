# A job gives the workstation's result

Tried from outside, version 0.1 gave wrong results with exit status 0 for many ordinary commands. Each came from
something that a job did not share with its submitter, or shared with every other job. The figures are from a 32-core
VM under a load of 40 to 70, with the two versions alternated.

## One path

The submitter's mount was a symlink to `/wick`, so `getcwd` and `realpath` put `/wick` into dependency files and debug
information. It is now a bind mount of the job's one FUSE connection. A mount's source in the machine's table is a hash
of its root's identity, which is how a client tells its own mounts from another cluster's without a call.

A bind mount needs a folder to sit on, and the root that sandboxes share is read-only. So each sandbox gets a top level
of its own while it is still a spare. Below that, a missing folder is made in a copy of its parent that covers it.

| Own root | Processor time for a task of `true`, ms | The same for 0.1 in that round |
| --- | --- | --- |
| Bind every top-level entry, `pivot_root`, unmount the old root | 8.3 | 4.9 |
| Move the top-level mounts, cover the old root, `chroot` (chosen) | 7.4 | 5.4 |

The guess was that work done ahead of the job is free. It nearly is for one job: the median of 60 `wick run -- true`
went from 11.4 to 12.5 ms, and the fastest stayed at 10. It is not for a burst: 300 such tasks on two slots took 0.73
and 0.78 s against 0.49 and 0.52. `pivot_root` alone was 4.5% of the first row, since it visits every thread of the
machine. What remains is mostly the number of mounts that each sandbox copies, which the larger `/etc` raised from 33
to 83, and the check below, at 6%.

## The processor as it is now

Bind mounts kept what they were made from when the node started. Propagation from the machine was rejected without a
trial: a share mounted later would arrive writable and unchecked, and it does nothing for a switched link or a replaced
file. So the launcher stays in the machine's mount namespace, compares one `statx` for each thing shown before every
job, while the attempt is being committed, and builds a new root if anything differs.

## `/etc`

A list of what to show can never be complete: it lacked `gitconfig` and `R`. Binding all of `/etc` leaves secrets to
Linux's permissions, which do not help when the job is the node's own user, and a cover on `/etc/shadow` falls off when
that file is replaced. So a folder with only public entries is bound, and any other is rebuilt from those entries. A
short list leaves out the machine's own administration.

## Process ids

Every command was process 2. A sandbox now sets `ns_last_pid`, which needs no root. The launcher starts at a random
place and steps by the golden ratio, so one processor's jobs stay far apart and different processors' are independent.

## Standard input

`wick run` cannot know whether a command will read. Waiting to be asked would cost every reader a round trip, and a
program that polls never asks. So the first 16 KiB are sent without being taken, with `tee` for a pipe, and the ending
says how many bytes were read. The first version took them anyway when the command ended early, because the wait for
the command to read returned success at its end.

## Older C libraries

The preloaded library needed symbols of glibc 2.34, and `dlsym` gave it the oldest `realpath`. It is now linked against
an empty stand-in, so it asks for no version, and it reads the dynamic linker's tables instead of calling `dlsym`. A
program gave the same answers in a job and outside with glibc 2.17, 2.28 and 2.34.
