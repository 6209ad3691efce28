# The main job's control path

**The count.** From launch to the waiter's return, apart from the command's own files, a job took four round trips one
after another, two of them commits: `Submit` out and the answer back, the commit of job and attempt, `Start` out and `Report`
back, and the commit of the ending. After `Start` came the mount, the leases and the first fetches, often on channels that
the processor had yet to open.

Figures are from a quiet 32-core VM with 1,012 nodes at 2% loss, from `wick bench studio --json` and `wick trace`.

| Change | Why it is safe | What it saves at the peak |
| --- | --- | --- |
| The whole order goes out beside the commit, in place of an empty probe | Preparing only reads, and the command waits at a gate for `Start` | Up to the commit's 1.3 ms, and a round trip of leases |
| Processors keep channels to every group and server | They cost no packets while idle, but a handshake each every 9 minutes | The first job's handshakes; not timed apart |
| A foreground job's success is told before it commits | With one task and no retries, no leader would run it again | 1.4 ms |

Now `Submit` returns after 1.8 ms, of which the commit is 1.3; the sandbox has been ready before `Start` in nine jobs of
ten; the report takes 0.4 ms and the answer 0.2. That is three round trips and one commit, which cannot go: an attempt must
be committed before it starts.

**Telling early, and to whom.** Both ways were built and run in turns. The wait, less the command and the report, was 1.6
and 1.7 ms with the commit, and 0.2 and 0.3 without. Whole overheads were 20.8 and 23.1 ms against 20.0 and 19.0, but at five times
the peak the machine's noise hid the gain altogether (30 against 39). The price is that if the leader and the processor are lost in that
millisecond, a second `wait` says "outcome unknown" where the first said "success". Neither is false, but a script that waits
and then submits a dependent job would see it cancelled. So only `wick run` is told early: it hands its job to nobody, and
the files are all that its caller wants. [control-path-always-early.patch](control-path-always-early.patch) tells everyone; it applies to f2318db.

**A lookup that was added.** `submit` now refuses a missing directory, which costs a lookup first. `wick run` skips it,
since it hears the same from the result.

**The whole command.** On a busy machine `wick run -- true` took a ninth of `srun true`, and the target of an eighth seemed met.
On a quiet one Slurm gains much and Wick little, and the ratio is 6 to 7. Two cuts were tried
([control-path-short-command.patch](control-path-short-command.patch), on 149a956): leaving without closing anything, and skipping the map's
handshake and query, as a copy of the map on the workstation would.

| p50 in ms, three rounds | | | |
| --- | --- | --- | --- |
| `srun true` | 52.9 | 59.4 | 61.1 |
| `wick run -- true` | 8.9 | 9.9 | 10.0 |
| Leaving at once | 8.7 | 9.7 | 9.7 |
| And with no map | 8.6 | 9.5 | 8.8 |

Together they win about half a millisecond of the 2.5 that are needed, and the first leaves servers holding dead channels, so neither was
kept. What remains is starting, faulting in and ending a large program. A small one that hands the job to a resident
process might do it, and was not built.

**Not built.** The processor could answer the waiter itself and save half a round trip, but the waiter would first need a channel
to it, which costs a whole one.
