# Starting a sandbox

Every job pays for its sandbox, and `wick run -- true` was to take about 10 ms in all. A sandbox needs four
namespaces, five mounts, two forks and a system call filter, and on a test machine 700 processors ask for them at
once. All figures are from a shared 32-core VM whose load was between 15 and 220, so the rivals were alternated.

## Ahead of the job, or on demand

8 processors with 2 slots, on 12 cores. The first column is START plus RUN from `wick trace`, the median of 100
runs of `true`; the second is `wick run --frames 1-4000 -- true`. Three rounds each.

| Option | Start and run, ms | 4,000 tasks, s |
| --- | --- | --- |
| Spares built ahead (chosen) | 3.2, 2.8, 2.8 | 3.6, 2.7, 3.1 |
| Built on demand (`sandbox-on-demand.patch`) | 6.8, 6.2, 10.2 | 3.8, 2.9, 3.5 |
| On demand, with a new network namespace (`sandbox-fresh-network.patch`) | 10.9, 18.1, 19.8 | 6.2, 6.5, 7.1 |

Spares hide the build but do not make it cheaper, so they barely change throughput. Reusing network namespaces
doubles it.

## When to replace a spare

The first version asked for a new spare as it took one, and took a used sandbox down 2 ms after its job. The guess
was that this work is off the critical path, since another core does it. That holds for one job, where the two
versions could not be told apart. It fails when 700 one-second tasks end together: each start then queues behind
its neighbours' builds. Now both are put off to a random moment in the next 0.8 s.

Share of slot time spent busy, from `wick bench jobs busy --rounds 8` on 700 warmed processors and 12 cores:

| Option | Busy, % |
| --- | --- |
| Replace at once (`sandbox-eager.patch`) | 91.6, 90.8, 90.7 |
| Put off | 93.1, 92.2, 90.2 |
| Put off, and network namespaces in a user namespace of their own (chosen) | 94.6, 94.9, 92.0 |

With all 32 cores, putting off cut the mean RUN of `sleep 1` from 1,034 and 1,036 ms to 1,020 and 1,008 ms.

The last row came from a profile that showed a task costing five times as much on 700 processors as on 4. Each
FUSE mount registers a device, and Linux announces that to every network namespace that the machine's own user
namespace owns.

A first comparison showed all three near 70%. It had no warm-up, and nearly all the loss was in each processor's
first job, which took 1.3 s longer while two servers dealt with 700 new channels. The sandbox had no part in that.

## Memory limits without cgroups

A node may find cgroups v1, v2 or none, and may write only to a cgroup that was delegated to it, which a user who
types `wick up` rarely has. So the limit had to work without them in any case, and it was built first: the
sandbox's first process measures every 20 ms. Adding up resident sizes would count a forked program's shared pages
once for each process, so a sum over the limit is confirmed from `smaps_rollup` before the kill. The price is that
a job can overshoot for 20 ms.

A node that is given a cgroup now uses it. "Given" cannot mean writable, since root may write them all and a user may
write those of their own terminal. It means systemd's delegation mark, and no other process inside. Only jobs that
reserve something are moved, so the others pay nothing. `DelegatedCgroups` in `tests/system/test_sandbox.py` needs systemd, and
was run in a virtual machine with Debian 12's Linux and systemd 252, as was the package's unit under its own user,
through a crash and a restart. The weights' effect was not measured.

## What the tests found

- A job that ended while all the servers were down lost all but the last 8 KiB of its log, because saving the log
  was tried once. The processor now waits for as long as the run service is away too.
- Jobs inherited two ignored signals, the ones that the C library will not let `signal` reset.
