# Where a build's time goes

## The problem

The studio's `make` job sets the p99 of the whole mix. It compiles three new sources and archives the objects, in a
directory that its user's other jobs and workstations also change. It declares no outputs. At 2% loss and a 1 ms round
trip its overhead was 177 ms at p50, warm or cold, on 149 ms of local time.

All figures are from a 32-core virtual machine that was running other builds, at a load of 80 to 140. Trust the round trips
more than the times. Each figure is from one run.

## The account

A temporary log recorded when each FUSE request began and ended. This command ran 12 jobs:

    bench/studio/run.py peak --processors 16 --seconds 12 --kinds make --jobs-per-minute 60 \
        --loss=0 --round-trip=10ms --calls-per-second=0 --seed=1

The table adds up the requests that a process waited more than 5 ms for, in round trips for each job. Starting the job and
reading its result take about 6 more.

| The job waits for | Before | After |
| --- | --- | --- |
| Five closes, each an upload and the commit of a pending version. The last also waits for the temporary file's commit | 21 | 21 |
| Looking up a file that it has just closed: the naming, and then the lookup itself | 17 | 17 |
| Reserving and removing the archiver's temporary file | 8 | 8 |
| Other lookups, mostly of absent names such as `a.c.gch` | 8 | 8 |
| The directory's time, twice, and two pages of its listing | 4 | 4 |
| Opening its sources, and headers that no profile had | 8 | 1 |
| Opening files that it has just written | 5 | 1 |
| Opening the makefile | 2 | 2 |
| All | 73 | 63 |
| Overhead at p50, in ms | 790 | 695 |

At a 1 ms round trip, two jobs that were read request by request waited about 100 ms each in the same places. The rest
of their overhead was not accounted for. Each sent about 500 FUSE requests.

## What was tried

| Change | Round trips saved, by itself | Kept |
| --- | --- | --- |
| Ask for the permission to read a file as soon as the job has published it | 4 in its own row. The total fell by only 2, since other rows varied | Yes |
| Fetch the listed files that differ from a mentioned path only by their extensions | 7 | Yes |
| Claim a directory even though several machines are changing it | 19 more on average | No |

The makefile mentions the objects and leaves the sources to a built-in rule, so the follower of references never reached
the sources or their headers. It now uses the entries of the job's own listing. A listing of its own was not built, since
it would recall other jobs' pending versions for the sake of a guess.

The third change took the overhead above from 695 to 398 ms at p50, but its slowest job went
from 818 to 867. In the whole mix, at 250 jobs a minute in one show and a 3 ms round trip, 11 `make` jobs went from 261 to 176 ms at p50, and
from 342 to 301 at worst. The other kinds did not change beyond the noise. A claim is still refused for 2 s after a recall, which
probably explains the slow ones, and the mix's p99 is made of those. The patch also makes recalls common in shared directories,
and no fault test was run with it. So it was left out. It was taken up later, together with [claims on single names](name-claims.md).

## Wrong guesses

- Reading was the first suspect, since the job opens over a hundred files. It was a fifth of the waits, and writing was
  nearly two thirds.
- The job was expected to claim its directory at its second object. It did not, even at 15 jobs a minute. Each change
  that another machine must be told of adds 2 s of heat, and 8 s is too hot. So saving the sources and publishing the
  first object can be enough.
- Answering a lookup from the closed draft looks like a free saving of 4 round trips for each file. It is wrong: once the
  pending version is named, another machine's version may follow it before the reply arrives.

## The bottleneck

In a directory that is not claimed, each file costs 7 round trips before the next step can use it: 3 for the pending version,
3 for naming it, and 1 to look it up. The job needs none of the directory's other names to itself. The remedy is probably a
claim on one name, taken in the background at `create`, under which the close and the lookup are answered at once. [It has been built since](name-claims.md).
