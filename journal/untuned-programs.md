# Twelve programs that nothing was tuned on

**The problem.** We logged every FUSE request of CMake, Meson, make, javac, mypy, dpkg-deb, npm, pip, patch, git, SQLite and two image tools, in jobs and on a workstation.
The machine was too busy for times, so the figures are counts of the calls that waited for servers, from one run each.

On a workstation, at least two thirds of the waiting was one commit for each call that changes something. The rest is below.

| The wait | Change | What it gains by itself |
| --- | --- | --- |
| The first file in a new folder occupied it | The `mkdir` does that | Creates that wait: CMake 20 to 3, npm 21 to 3 |
| `rmdir` told its own machine after the commit | Caches are warned during it | 3 round trips to 2 |
| A lookup just after a close waited for the naming | The draft answers while the lease shows that nobody else has changed the folder | Slow lookups: CMake 34 to 14 |
| The first lookup in a folder that `tar` or git had made | That reply leases it too | git 35 to 11 |
| Ninja asked for each job's dependency file twice | New outputs come when a mirror catches up | Ninja's reads that wait fell by about a fifth, measured before lookups brought them too |
| `ld` and javac were taken for [scans](renewing-names.md), and waited 6 to 11 ms while unrelated trees were listed. After a checkout, git waited 1 to 5 ms for a helper again and again | The helper stays in the first folder at first, and skips names that get no timeout or have no lease | `git status` just after a checkout: 1.41 to 1.57 ms a file before, and 1.14 to 1.30 after |
| In a job, a rename onto a file that was still queued | The older one passes into the history in that batch | git 13 to 3 |
| In a job, `rmdir` of a claimed folder that is not empty | The mount answers | git 14 to 0, npm 12 to 0 |

A draft was [once thought](build-tools.md#wrong-guesses) unable to answer while it is being named, since another machine's change may overtake the reply. That change needs a notice
to be acknowledged first, so a running lease with no notice is proof enough.

## What did not move

Three runs of `bench/desk/run.py` on each version in turn, with the servers' disks in memory, in ms a file:

| | Before | After |
| --- | --- | --- |
| `tar x` | 5.6 to 6.3 | 4.6 to 6.3 |
| `cp -r` | 3.9 to 5.2 | 4.3 to 4.5 |
| `rm -r` | 3.3 to 3.7 | 3.3 to 4.2 |

The tenth percentile of a small save or a removal is 2.8 to 3.1 ms there. A file of 60 kB takes 6.5, since it is too large to go in the commit.

`venv` makes 16,000 requests, and the processor's profile is flat: a quarter is switching tasks, and no part of the mount has over 7%.

## Not built

| Idea | It would save | Why not |
| --- | --- | --- |
| Set a folder's time at the save, so that its `stat` need not wait for the naming | 5% of the waits, and 18% of npm's | The mount would have to work that time out from all its changes in flight |
| Keep a queued file queued when it is opened for editing, as libtiff does for each level of a texture | 5 round trips a level | The closed version must outlive a killed editor, so the draft would need a copy that shares its chunks |
| Claim a compile's second output at its first. Ninja's `stat` of the folder recalls guesses, so its jobs make none | 2 round trips a job | The assembler looks that name up three times first, and a claimed name is not leased |
