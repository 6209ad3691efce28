# Fetching a program before its job is placed

**The problem.** At the studio's peak, 7 to 9 of the 14 slowest jobs of a run were compiles that met a processor without their compiler, and fetched 34 MB.
That took about 80 ms more than a warm one. Long tasks keep taking the warm processors, while a hundred others stand free.

| Option | Verdict |
| --- | --- |
| Fetch faster | The cost is [flat](short-transfers.md#a-cold-compiler): hashing, page faults, the cipher and copies |
| Keep warm processors for short jobs | It would make a long task wait while a slot is free. Not built |
| Prepare a whole spare attempt elsewhere | It needs no new code, but uses up a sandbox, and its guessed claims would be in the real job's way. Not built |
| An understudy for each user and directory | It would also bring a show's data, but nearly every job would cause a second fetch. Not built |
| One understudy for each program | Two of 20 compiles still fetched the compiler: the first, and one that came 21 ms after another |
| **Two for each program** | Chosen |

A processor fetches a program once either way, so the only waste is an understudy that a long task takes first. A full pool has none, and gains nothing.

## The result

`wick bench studio --duration 20s` ran on 1,012 nodes on a quiet 32-core virtual machine, in turns. Both sides logged every call, and the last two pairs also tried
[other rules for polling](polling-at-the-peak.md) on half the processors. The new side has [three saved round trips](peak-traces.md#a-second-look) as well.

| Pair | Before: p50, p99 | Cold compilers among the 14 slowest | After | Cold compilers |
| --- | --- | --- | --- | --- |
| First | 59, 159 | 9 | 57, 151 | 2 |
| Second | 60, 155 | 7 | 64, 167, with 13 s of waiting for the host | 1 |
| Third | 63, 157 | 7 | 61, 145 | 2 |

So the cause has nearly gone, and the p99 fell by only about 10 ms, which is within these runs' spread. We had expected 30. Unpacking, linking and `make` lay just below, at 135 to 155.
