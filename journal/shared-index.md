# Answering path calls from shared memory

This was the first design. [A later entry](path-calls.md) made it general, and removed the copies for GCC.

With names cached on the node, a compile at the peak still took about 75 ms longer than on a local disk. Each
header costs about 3.5 failed lookups along the search path, one that succeeds and an open. A job's FUSE
connection is new, so Linux has cached none of them, and each is a round trip that wakes two cores.

## What was compared

`bench/studio/run.py peak --seconds 12` on a 32-core machine that ran nothing else, though its host was busy.
One run each, two of the winner. Overhead of compiles, in milliseconds:

| Design | p50 | p99 | Control's p99 |
| --- | --- | --- | --- |
| [FUSE alone, the node sleeping](shared-index-fuse-sleeping.patch) | 36 | 127 | 28 |
| [FUSE alone, the node polling while a job runs](shared-index-fuse-polling.patch) | 48 | 181 | 35 |
| The preloaded library, with FUSE behind it | 28; 21 | 81; 52 | 39; 20 |

An earlier comparison, before any prefetching, had three runs of each: p50 81, 76 and 63 ms with FUSE alone,
and 22, 19 and 22 ms with the library.

Polling was expected to come second, since a polled round trip alone takes 21 µs against 76 µs. It came last, in
a run whose background calls also stalled, so that may be noise. It was not pursued: a farm's processors have no
spare core to poll with.

The library was also expected to make a job faster than a local one. It does not: handing over a header as a
copy in memory costs more than opening it on ext4, and the job still has to be submitted, saved and recorded.

## What the design had to avoid

- **An index for each job** would have to be filled for each job. One for each root capability stays warm, and
  all who map it have the same authority.
- **But a root reaches less over time.** A directory that has been moved away would still lie in the file for a
  later job to read. So the node keeps the index as a tree and wipes whole branches, and applies missed notices
  before it shows the file to a new job.
- **`LD_PRELOAD`** would change the job's environment, which is promised to be plain. `/etc/ld.so.preload` in the
  sandbox does not, but it makes programs built with AddressSanitizer refuse to start, so the library turns
  that check off.
- **Giving every program copies of files.** A copy has another inode number, so `cp`, `tar` and Clang would take
  it for another file. Only GCC's compilers get them. Everyone gets "no such file".

## The 400 ms outliers

With the library in, one job in 300 still took 300 to 400 ms longer. The times seemed to cluster just above
300 ms, so the first guess was a retry timer inflated by one slow handshake, and 3,000 saves in the simulator
showed nothing. Logging the holders that a change had waited for gave the cause. A holder stopped listening when
its own count of the lease ended, 8 ms before the leader's, so it could leave a last notice unanswered. The change
then waited for the latest lease of *all* its holders, those that had answered too. Each holder now has its own
deadline, and always answers.
