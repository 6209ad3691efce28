# Figures of the first release

These are the runs made for 0.1.0 (commit `7bee117`) and the builds before it. Some of the commands have changed since.
[Performance](../docs/performance.md) has the current figures.

## The studio at its peak

`bench/studio/run.py SCENARIO`, as root, for 8 to 30 s, on 32-core AMD EPYC VMs (Zen 3) that run nothing else. Each set of runs
had a new VM. Their hosts are shared, and took from them 0.1 cores on average in sets A and D, 0.2 in B and 1.9 in C. Each scenario
gets a new cluster of 12 servers, 700 processors and 300 workstations, so every cache starts cold. nftables drops 2% of packets
in each direction. [The load](../docs/guide/bench-studio.md) is 2,000 jobs a minute and 60,000 calls a second, and every output is checked.
Times are in milliseconds, and every run is shown. No job or call of this version failed in any of them.

### The peak

| `peak --seconds 15` | A | B | C | Target |
| --- | --- | --- | --- | --- |
| Job overhead, p99 | 54.4, 39.8, 39.2, 38.0, 42.1 | 100, 84.3, 46.9 | 126, 61.8, 76.4 | 50: **missed** in six runs of eleven |
| Job overhead, p50 | 24.1, 19.2, 19.2, 18.4, 20.0 | 31.0, 21.2, 16.5 | 30.0, 25.2, 27.0 | 15: **missed** |
| Compiles alone, p50 | 19.0, 15.4, 15.8, 14.8, 17.5 | 27.8, 17.4, 11.5 | 26.8, 21.6, 23.7 | |
| Renders alone, p50 | 28.8, 26.0, 25.5, 24.6, 26.2 | 36.8, 27.3, 24.5 | 34.1, 33.5, 33.3 | |
| The control, p50 | 8.1, 6.9, 5.9, 6.2, 6.2 | 9.6, 7.3, 3.0 | 13.1, 8.1, 8.7 | |
| The control, p99 | 39, 21, 23, 22, 24 | 39, 31, 17 | 52, 21, 29 | |
| A call, p99 | 1.7, 1.4, 1.4, 1.4, 1.4 | 4.5, 1.7, 1.6 | 24, 4.3, 4.7 | 5: **missed** once |

The control is a job that never leaves the workstation, so that much of the overhead is only a busy machine. The rest is
two commits, the FUSE requests, and moving the bytes; [no step of it is large](job-overhead.md). A new VM's
first run also pays for the first touch of its memory. B's second run had a compile of 409 ms, which is not explained.

### Harder cases

| Scenario | Measured | Target |
| --- | --- | --- |
| `lossless` (C; D) | Overhead p99 37.8; 71.5. A call's p99 1.49; 1.63 | A call's p99 1: **missed** |
| `five-times-jobs` (B; C) | 9,926; 9,951 and 9,960 a minute. Overhead p99 103; 195 and 74 | 9,500; p99 100: **missed** twice |
| `five-times-calls` (B; C) | 296,200; 111,600 and 299,900 a second. Overhead p99 151; 6,800 and 87 | 285,000; p99 100: **missed** twice. In the worst the control's p99 was 422 |
| `names`: the peak, with 40 million names loaded, as symlinks the size of a file's entry | Overhead p50 19.8, p99 40.8. A call's p99 1.48. From an earlier build | As the peak: p50 **missed** |
| `scene` (B; C): 240 frames read one cold 100 MB file | The last started after 97; 100, 2,186 and 83, and ended after 17.5; 15.8, 13.3 and 7.6 s | Started within 100: **missed** once, when the cluster also took three times as long to come up |
| `idle` (B; C) | Up in 3.7; 3.8 s. 0.32; 4.0 cores in all. 1.4; 2.6 packets a second and 1.6 MB for each processor | 20 s; 1 core (**missed** in C); 4 packets; 12 MB |

In `scene` the first frames to start fill all 32 cores, and the last wait for one.
A warm compile with the standard headers is in [The mount](#the-mounts-speed-and-conformance).

### A server fails at the peak

`faults --seconds 18` pauses, cuts off and kills three leaders in turn, each for 3 s. The target is no failed job and no
call over 1 s. In C and D the longest call took 766 and 644 ms, and job overhead was 712 and 687 ms at p99. Calls sent from the cut-off server's own
address must wait out its 3 s, and are left out of the longest.

### Against the baseline

The tag `baseline` and this version take turns, with 3 servers, 8 processors, 2 workstations and the built-in 2%
loss: `wick bench studio --duration 15s --jobs-per-minute 300 --calls-per-second 2000`. With 75 jobs in a run, the p99 is
the slowest. A call's p99 shows which runs the host disturbed. In D an extra first run of this version gave 14.4 and 37.2.

| Three runs | Baseline, D | This version, D | Baseline, C | This version, C |
| --- | --- | --- | --- | --- |
| Job overhead, p50 | 423; 460; 478 | 16.6; 19.6; 18.9 | 9,140; 379; 413 | 140; 14.5; 201 |
| Job overhead, p99 | 2,316; 2,423; 2,448 | 35.2; 43.5; 36.5 | 29,600; 1,945; 1,992 | 366; 35.6; 704 |
| Renders alone, p50 | 53.2; 51.3; 51.3 | 23.8; 24.0; 25.5 | 1,024; 34.3; 45.6 | 173; 18.5; 200 |
| A call, p99 | 1.00; 1.15; 1.04 | 1.03; 1.07; 1.15 | 58; 1.4; 1.4 | 33; 0.83; 77 |
| Jobs a minute | 276; 273; 274 | 300; 300; 300 | 104, and three failed; 278; 278 | 299; 300; 296 |

### 10,000 nodes, in the simulator

`build/bench_simulated NODES` keeps the peak's load for each node on 12 servers, at a 3 ms round trip and 2% loss.
Handling a packet takes no time there, so it counts work and says nothing of processor time.

| Packets a second | 1,000 nodes | 10,000 nodes |
| --- | --- | --- |
| A processor, at the peak | 73 | 75 |
| The median server, at the peak | 7,026 | 69,362 |
| The busiest server, at the peak | 7,793 | 83,664 |
| The busiest server, idle | 1,194 | 8,118 |
| Job overhead in round trips, p50 and p99 | 13.7, 20.0 | 15.2, 22.3 |

### Everyday operations

`bench/features/run.py` at 2% loss, from an earlier build.

| Milliseconds | Command | Python | Mount |
| --- | --- | --- | --- |
| Save 3 KB | 8.1 | 1.5 | 2.5 |
| Save 300 MB | 1,050 | 2,060 | 1,029 |
| Read 3 KB | 10.8 | 0.9 | 1.3 |
| Read 300 MB | 2,533, through a pipe | 846 | 709 |
| Copy 2,000 files in | 314 | | 4,021 |
| Copy them out | 179 | | 412 |
| Remove them | 45 | 39 | 2,522 |
| List 30,000 names | 92 | 156 | 103 |
| Rename | 8.7 | 1.3 | 2.3 |
| Run `echo` | 12.9 | 5.5 | |

Through the mount, `cp` and `rm` change one name at a time, and each call returns only once its change is committed
([why](mount-writes.md)). `wick put -r` and `wick rm -r` send many together.

Slurm on MooseFS runs the same jobs in [The pool](#the-studios-jobs-beside-slurm-on-moosefs), and
[On separate machines](#on-separate-machines) has the peak on 62 of them.

## On separate machines

Twelve servers, 300 workstations and 700 processors on 62 virtual machines (AMD Zen 5), with an MTU of 1,500 and 2% loss
each way. Each server has a machine with 4 cores. Ten machines hold the workstations and forty the processors: with 2 cores
each in the *small* set, and 4 in the *large* one, which was rented later.

The network is a tunnel that runs on the machines' own cores. An empty call takes 1.5 to 2.5 ms, a machine moves about
40 MB/s, and on a busy server the tunnel takes more processor time than Wick does. Speeds differ between machines and from
hour to hour, so these figures say little about a real network card.

Every machine but the servers runs [`wick bench studio`](../docs/guide/bench-studio.md) with its share of the load, and
`bench/studio/combine.py` adds up the reports. Each workstations' machine has a library of inputs of its own, so caches are
colder than on [one machine](#the-studio-at-its-peak), for which the targets of the peak were set. The small set ran commit `cc2f899`,
and the large one `308647b`; both came before the last two [changes for overload](collapse.md#a-full-port).
Times are in milliseconds, and every run is shown. No job or call failed, except where a group had no majority.

### The peak

| 30 s | Small | Large |
| --- | --- | --- |
| Job overhead, p50 | 49 | 45, 46, 54 |
| Job overhead, p99 | 150 | 160, 160, 160 |
| Compiles alone, p50 | 39 | 37, 38, 43 |
| Renders alone, p50 | 82 | 85, 90, 89 |
| The control, p50 and p99 | 9.5, 63 | 5.0, 30; 4.5, 31; 3.8, 20 |
| A call, p50 and p99 | 1.8, 9.7 | 1.9, 8.1; 1.9, 8.5; 1.9, 9.2 |

A render moves at least 3 MB through the tunnel, and a compile waits for its round trips.
[The journal](separate-machines.md#on-62-machines) has the steps.

In the small set, one leader was paused, one cut off and one lost power during a run of the peak. The longest call took 880 ms,
and job overhead was 610 ms at p99. 240 frames that read one cold 100 MB scene had all ended after 15.5 s; the machines'
clocks are too far apart to time their starts.

In the large set, five servers were cut off for 12 s, which left some groups without a majority. 69 of 1,400 jobs were refused
meanwhile, no call failed, and the last waiting call was answered about 6 s after the cut was mended.

### Five times the load

For 12 s. The target for both together is 95% of each rate, with a p99 of 100 ms. **The p99 is missed in every run, and the
rates in the large set.**

| Five times | Set | Jobs a minute | Calls a second | Overhead p50, p99 | The control's p99 |
| --- | --- | --- | --- | --- | --- |
| The jobs | Small | 9,948 | 59,970 | 58, 220 | 110 |
| | Large | 9,930 | 59,960 | 64, 200 | 23 |
| The calls | Small | 1,997 | 299,700 | 150, 400 | 160 |
| | Large | 1,981 | 298,000 | 140, 400 | 25 |
| Both | Small | 9,896 | 298,900 | 170, 530 | 190 |
| | Large | 4,878 | 144,900 | 7,700, 21,000 | 28 |
| | Large | 5,810 | 177,100 | 5,300, 18,000 | 32 |
| | Large | 8,115 | 244,800 | 2,000, 10,000 | 28 |
| | Large | 9,058 | 272,300 | 1,200, 4,900 | 29 |

The limit is each server's one loop, at 40,000 to 70,000 packets a second in. The small set's used about 80% of a core,
and the large set's 85 to 100%. Once one is full, calls wait at their senders, and a rate is counted until the last has been
answered. Jobs get no priority over other calls.

### Sequential round trips

600 jobs a minute without loss, in the large set, at the tunnel's own round trip and at 12 ms. The rise in the median is
divided by the 9.5 ms between them. At this rate a processor's leases have lapsed before its next job.

| | Round trips |
| --- | --- |
| A compile, from launch until its output is read | 13 |
| A render, likewise | 14 |
| Of those, until the job is accepted | 3.3 |
| Of those, looking up and reading the output | 2.2 |

`bench/studio/run.py round-trips` measures the same on one machine, at the peak's rate.

### More servers

Only calls, for 4 or 5 s at each rate, in the small set.

| Servers | Greatest rate with a p99 under 100 ms | Greatest at which 95% were served in time | Its p99 |
| --- | --- | --- | --- |
| 3 | 59,700 | 143,900 | 2,500 |
| 6 | 199,200 | 381,300 | 930 |
| 12 | 594,300 | 865,500, the most that was offered | 140 |

The steps were 40,000 to 150,000 calls a second, and 12 servers gave a p99 of 140 ms at 500,000. Just after three of six
servers had been retired, the other three served 66 to 86% of any rate, and calls took up to 7.5 s.
`bench/studio/run.py greatest-rate --servers N` measures the same on one machine.

## The pool

Measured on a 32-core AMD EPYC VM that ran nothing else.

### Beside Slurm

`bench/jobs/run.py`, as root. Wick and Slurm 22.05 take turns in one network namespace at MTU 1,500, with three nodes
each. Slurm is tuned: no accounting, cgroups, backfill or batching delay, 256 slots a node, and TCP retransmits after
5 ms. Wick has three servers and 8 slots a node, and syncs and sandboxes every task. Medians of three rounds, with
their range.

| | Wick | Slurm | Ratio | Target |
| --- | --- | --- | --- | --- |
| **No loss** | | | | |
| `wick run -- true`, `srun true`: p50 | 10.0 ms (9.8 to 10.3) | 68 ms (62 to 69) | 6.8 | 8: **missed** |
| The same, p99 | 12.8 ms (12.6 to 13.6) | 81 ms (72 to 85) | 6.4 | |
| No-op tasks a second: frames, job array | 2,134 (2,015 to 2,458) | 175 (168 to 185) | 12.2 | 10 |
| **2% loss** | | | | |
| p50 | 10.1 ms (9.7 to 10.5) | 81 ms (80 to 85) | 8.0 | |
| p99 | 15.5 ms (14.8 to 16.7) | 2,124 ms (1,127 to 3,185) | 137 | 25 ms |
| Tasks a second | 2,608 (2,335 to 2,648) | 114 (114 to 119) | 23 | |

Wick runs 500 times a round and Slurm 50, so Slurm's p99 is its slowest run. Slurm's p50 varies more than Wick's: on
another such VM the two were 9.9 and 59 ms, a ratio of 6.0.

Most of a run is the `wick` process itself. Of those 9.9 ms, `wick version` takes 2.6, and `wick pool`, which connects and makes
one call, 5.3. The job is 2.7: a commit of 1.0, 1.5 in the sandbox and a report of 0.25.
[Two ways of shortening the rest](control-path.md) did not reach the target. Tasks a second follow the cores that
the sandboxes can have.

### The studio's jobs beside Slurm on MooseFS

`bench/studio/rival.py --rounds 2 --duration 12s`, as root: the same 120 compiles and renders at 600 a minute, on 8 nodes
at 2% loss, with no background calls. Slurm is tuned as above and each job is an `srun`. MooseFS keeps two copies, does
not sync, and caches names for 60 s in a mount for each node. Every output was checked, and no job failed. Job overhead
in milliseconds, in the order run:

| | p50 | p99 | Control's p99 |
| --- | --- | --- | --- |
| Slurm on MooseFS | 315 | 2,873 | 32 |
| Wick | 18.3 | 38.3 | 16 |
| Slurm on MooseFS | 446 | 3,043 | 55 |
| Wick | 14.9 | 37.9 | 17 |

The comparison favours Wick in one way: its jobs are submitted over a connection that is already open, while each
`srun` is a new process. Starting a `wick` command would add about 7 ms.

### A million tasks waiting

`wick up --processors 3 --slots 8`, then `wick bench jobs backlog`. The waiting tasks are 10 jobs of 100,000 frames,
runnable at a lower priority. The target is half the speed on an empty queue.

| Two runs | Submits a second: empty, full | Frames a second | Single jobs a second |
| --- | --- | --- | --- |
| First | 7,842; 25,722 | 1,980; 2,161 | 2,179; 2,179 |
| Second | 7,314; 18,011 | 2,097; 2,261 | 2,341; 2,173 |

A million separate jobs cost the leader memory, and its successor time: see [the journal](run-group.md).

### Busy slots

Tasks of 1 s on 700 processors with one slot each. Only a task's own second counts as busy, and the target is 97%.

| Where | While there is a backlog | Whole job |
| --- | --- | --- |
| `wick bench jobs busy --rounds 20`, two runs | 99.5%, 99.3% | 97.1%, 97.5% |
| The same on another such VM, one run | 94.5% | 92.2% |
| The simulator: 3 ms round trip, 2% loss, 10 rounds, no sandbox | | 98.1% |

In the first run a slot's gap is a commit of 2.0 ms, 2.3 ms to start and end the command, and a report of 0.8 ms. The
low run was not traced. The likely cause is that 700 processors share one machine here, and their tasks all end together.

### In the simulator

`build/run_test --gtest_filter='Scale.*' --gtest_output=json` records these and the last row above.

| A no-op job, from submitting to hearing its result | |
| --- | --- |
| At a 3 ms round trip | 13.8 ms: four round trips, and the syncs |
| In the foreground, as by `wick run` | 3.1 round trips |
| Packets that an idle processor sends | 1.4 a second |

## Calls

Measured on 12 cores of a 32-core AMD EPYC virtual machine (Zen 3) that ran nothing else, with Debian 12's gRPC 1.51 and
Cap'n Proto 0.9. Unless stated, figures are medians of three rounds in which the systems take turns. The machine drifts
by a fifth between runs, so compare rows within a table only. Most were taken before the last two
[changes for overload](collapse.md#a-full-port).

    apt-get install libgrpc++-dev protobuf-compiler-grpc libcapnp-dev capnproto ethtool
    cmake -S . -B build -G Ninja -DWICK_RIVALS=ON && ninja -C build bench_calls
    sudo bench/calls/run.py [SUITE...]

Clients and servers are in two network namespaces joined by a veth pair at MTU 1,500. Loss is applied by
nftables to single packets as they arrive, in both directions, with offloads off. Wick encrypts everything and
the rivals nothing. TCP's minimum retransmit time is 5 ms, and bulk uses BBR. Calls echo 64 bytes, and every
reply is checked. Wick is called through `trans`, without generated stubs or capability checks.

### One call at a time

Suite `one-call`. Median latency in µs.

| | Both ends sleep | Both ends spin |
| --- | --- | --- |
| Bare UDP echo | 92.2 | 10.5 |
| Wick | 116 (1.26×) | 15.1 (1.44×) |
| gRPC, unary | 223 | 69.6 |
| gRPC, one stream | 162 | 43.5 |
| Cap'n Proto | 162 | 44.0 |

Wick's default, which spins only while that pays, took 16.9 µs. The target of 1.3× is met asleep and **missed** spinning.
A later run of Wick and bare UDP alone gave 1.15× and 1.39×.
Nearly half of the excess is Wick's own code with its encryption. The rest is Linux's price for a socket that serves any
peer and tells each datagram's sender, size and age ([the breakdown](waiting.md)).

A call that must first open a channel took 680 µs, against 307 on an open one, at 200 calls a second with the ends asleep
between them (suite `opening`, one round).

### 60,000 calls a second from 700 clients, 2% loss

Suite `open-loop`: four server cores, and latency counted from the time at which each call was due.

| | p50 | p99 | Packets a call | p50 with 1 ms of delay | p99 with it |
| --- | --- | --- | --- | --- | --- |
| Wick | 0.08 ms | 0.57 ms | 2.06 | 1.10 ms | 2.6 ms |
| gRPC, unary | 0.74 ms | 17.0 ms | 2.79 | 1.57 ms | 17.0 ms |
| Cap'n Proto | 0.19 ms | 15.3 ms | 4.63 | | |

Wick's p99 is a 27th of the better rival's, against a target of an eighth. With delay it is 1/6.5: a call that loses a
packet takes two round trips and the timer's 0.4 ms. The delay is a relay in user space, which cannot keep up with Cap'n
Proto's packets.

### Peak on one server core

Suite `peak`. One `stat` took 1.73 µs.

| | 64 clients, one call each | 4 clients, 64 calls each | CPU a call for those, both ends |
| --- | --- | --- | --- |
| Bare UDP echo | 138,000/s | 131,000/s | 17.0 µs |
| Wick | 123,000/s | 1,132,000/s | 2.78 µs |
| gRPC, one stream | 31,900/s | 62,900/s | 36.5 µs |
| gRPC, unary | | 43,700/s | 61.4 µs |
| Cap'n Proto | | 34,600/s | 84.1 µs |

With many in flight, Wick makes 18 times the calls of the best rival, against a target of 15, and a call costs 1.6 `stat`
calls, against 2. With one in flight it makes 89% of bare UDP's, against a target of 85%; those two figures are from
five rounds of their own. Three runs of those two alone, after the changes for overload, gave 76, 94 and 92%.

A server that may use four cores lends the others its sending. It then answered 225,000 calls a second from 240 clients,
against 95,700 on one core (suite `hot-server`, one round).

### Three times the capacity

Suite `overload`: 700 clients offer three times the peak just measured, for four seconds, to handlers that keep the core
busy. Only calls answered within their deadline of 200 ms count, and the time includes the last deadline. Two rounds,
after the changes for overload.

| Work in each call | Peak | Served | Server's memory |
| --- | --- | --- | --- |
| 10 µs | 47,800/s | 62,200/s (130%) | 12 MiB |
| 50 µs | 15,500/s | 14,600/s (94%) | 13 MiB |
| 1 ms | 963/s | 890/s (92%) | 11 MiB |

The target is 80%. Cheap calls pass the peak because those that are held at a client then share packets.

### 2 GB

Suite `bulk`, in MB/s. Each end has four cores: one stream may use them all, and four streams get one each. Wick also
makes 1,000 small calls a second on each.

| Streams | Loss | Delay | Wick | TCP | Ratio | Wick's bytes on the wire for each sent | Small calls' p99 | In the worst round |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | none | | 1,087 | 685 | 1.6 | 1.08 | 2.9 ms | 5.4 ms |
| 1 | 2% | | 1,138 | 311 | 3.7 | 1.10 | 1.6 ms | 1.8 ms |
| 4 | 2% | | 1,468 | 1,134 | **1.3** | 1.10 | 1.9 ms | 5.2 ms |
| 1 | 10% | | 906 | 179 | 5.1 | 1.20 | 1.7 ms | 1.8 ms |
| 1 | 2% | 1 ms | 252 | 221 | 1.1 | 1.09 | 3.6 ms | 11.4 ms |
| 1 | 10% | 1 ms | 234 | 146 | 1.6 | 1.19 | 3.2 ms | 9.3 ms |

The targets are 2× TCP at 2% loss, at most 10% more bytes than without loss, and 5 ms for small calls. One transfer meets
all three. Against the same transfer split over four TCP connections it is no faster, and four of Wick's streams are only
1.3×: every core is then busy with Linux's cost for each packet, which both pay. With delay, the relay's one core limits
the rate. Small calls meet their target in every row's median, but four of the 18 rounds exceeded it, for a cause that is not known.

### 100 senders, one link of 125 MB/s

Suite `shared-link`. Fairness is Jain's index. The target is 85% of the link.

| | Data delivered | Fairness |
| --- | --- | --- |
| Wick | 115 MB/s (92%) | 0.95 |
| TCP | 119 MB/s | 0.96 |

### 700 clients follow a move

`WICK_SLOW=1 python3 -m unittest test_moves`, in `tests/system`: three servers and 700 client processes, on a shared Zen 5
machine at load averages of 25 to 140. Time runs from when `wick node start --new-address` says that the servers are ready,
or from the first answer if that is sooner, to the last client's answer. Counts are from the restart.

| Outage | Last client served | Most queries by one client | With renewals of [its two watches](../docs/internals/locating.md), on average |
| --- | --- | --- | --- |
| The directory's leader, a moment | 0.39 s | 0 | 2.0 |
| The same, five minutes | 0.36 s | 0 | 2.0 |
| Two of the three servers, 12 s, with lookups waiting | 0.32 s | 0 | 3.8 |
| The same, five minutes | 0.34 s | 0 | 3.5 |

The targets are 1 s and two queries. In the last two rows each client also had a question about the leader open already,
and had asked it about every 0.7 s while there was no majority.

### Python

`bench/calls/python_calls.py`: the Python client calling a Python service on a local cluster. Medians of six runs on a
shared Zen 5 machine at load average 65.

| Calling threads | p50 | p99 | Calls a second |
| --- | --- | --- | --- |
| 1 | 61 µs | 285 µs | 13,000 |
| 8 | 249 µs | 3.3 ms | 19,400 |

## Names

`wick bench names` measures any running cluster; `bench/names/run.py` starts the clusters for the figures here. Unless
it says otherwise they are medians of three alternating runs, on a quiet 32-core AMD EPYC VM with one disk. Each client
makes one call after another and checks every answer.

| Work | One call |
| --- | --- |
| lookups | A random name in a directory whose capability the client has, with no cache |
| changes | Replacing a 64-byte symlink, conditional on its version. The old version goes into history |
| links | The same with a file whose record is in another group |
| renames | A rename between two groups |

### Beside etcd

`run.py etcd --repeats 2`: three servers each. etcd 3.4.23 does linearizable gets and compare-and-swaps of 64-byte values, from its Go
client straight to the leader, with TCP's least retransmission time lowered to 5 ms. Loss is of every packet in each
direction. The rows for one client and for renames are from a build before the store's last tuning.

| | Loss | Wick | etcd | Ratio | Target |
| --- | --- | --- | --- | --- | --- |
| Lookups a second, 1,024 at once | 0% | 502,000 | 21,100 | 24 | 10 |
| | 2% | 491,000 | 27,000 | 18 | 10 |
| Changes a second, 1,024 at once | 0% | 84,800 | 10,400 | 8.2 | 4 |
| | 2% | 66,000 | 10,800 | 6.1 | 4 |
| Links a second, 1,024 at once | 0% | 49,200 | 10,400 | 4.7 | 4 |
| | 2% | 48,700 | 10,800 | 4.5 | 4 |
| A change's p99, 1,024 at once | 2% | 28.4 ms | 117 ms | 0.24 | 0.25 |
| A change's p50 and p99, one client | 0% | 0.74, 1.2 ms | 1.35, 3.0 ms | | |
| | 2% | 0.77, 2.3 ms | 1.47, 17.3 ms | 0.13 at p99 | 0.25 |
| A lookup's p50 and p99, one client | 0% | 0.12, 0.28 ms | 0.81, 1.9 ms | | |
| | 2% | 0.09, 0.67 ms | 0.88, 16.8 ms | | |
| Renames a second, 1,024 at once | 0%; 2% | 13,500; 12,700 | | | |

Changes are bound by each server's one loop, which applies every change of every group; with 1,024 at once their
latency is mostly the queue for it. A link costs that loop a call to the file's group and four more keys. The VM's
speed drifts, so links have come out as low as 3.5 times etcd.

### Twelve servers

`run.py servers`, with 4,096 calls at once.

| | 3 servers | 12 servers | Ratio | Target |
| --- | --- | --- | --- | --- |
| Lookups a second | 427,000 | 1,842,000 | 4.3 | 2.5 |
| Changes a second | 94,100 | 180,000 | 1.9 | 2: **missed** |

Groups have five members on twelve servers, against three, so each server applies five twelfths of the changes and the
ratio cannot pass 2.4. The twelve also share one disk, and 32 cores with twelve client threads, while each
server wants two. [Groups of three](name-groups.md) reach 2.8, and bear fewer faults.

### A failed leader

`run.py failover --repeats 2`, on 10 cores of a busy machine and an earlier build: the longest wait of any change, with 48 clients on all the
groups of 3 servers. The target is 1 s.

| The server with the most groups is | No loss | 2% loss |
| --- | --- | --- |
| killed | 653 ms | 656 ms |
| paused | 657 ms | 656 ms |
| cut off | 653 ms | 654 ms |

### Forty million names

The steps of `run.py large --files 400000`, but loaded in one go by eight threads; once, on the quiet VM. 40,000 directories of 1,000 names are on 12 servers.
One name in a hundred
is a file of 32 bytes. The rest are symlinks whose entries are as large as a file's, and have no
[records](#space-and-repair). Real files load at 25,000 a second there, so 40 million would take half an hour, and
about 65 GB of the one disk that all twelve share. That has not been run.

| | | Target |
| --- | --- | --- |
| Loading | 4 minutes | |
| Disk | 22 GB in all, or 110 bytes a name on each of five servers | |
| Memory | At most 0.72 GB a server: bounded caches and logs, and about 2 bytes a key | 2 GB |
| A killed server, once started | Leads a group after 2.0 s | 10 s |

| Lookups | Empty: a second, p99 | Loaded: a second, p99 | Ratio of p99 | Target |
| --- | --- | --- | --- | --- |
| 16 at once | 170,000, 0.24 ms | 113,000, 0.36 ms | 1.5 | 2 |
| 1,024 at once | 1,245,000, 1.6 ms | 749,000, 5.0 ms | 3.2 | 2: **missed** |

With 1,024 at once the servers are saturated, at twelve times the studio's peak. A random name is then in no cache of Wick's,
so its block must be read and decompressed. A crowd's reads [leave the loop](table-reads.md), which gives a ratio of 1.8
with 16 million names.

A build before the store's last tuning was also run with `--servers 3`, on 12 cores of a busy machine. Each server then holds
all the names, 2.4 times the share of one of twelve, and four million of them were files.

| | |
| --- | --- |
| Disk, on each server | 4.8 GB for the names and records, and 0.5 GB for 2.7 million copies and their index |
| Memory | At most 1.15 GB a server |
| `wick fsck` | 25 s |
| A wiped server, during 26,000 to 35,000 changes a second | Votes in every group after 8 minutes, and has all its files after 13. The longest wait of a change was 2.4 s |
| The same with no changes | Votes after 2 minutes |

## Files

Three servers and their clients on one 32-core AMD EPYC virtual machine, with one virtual disk for all of them. The
machine drifts between runs, so compare only within a row. Loss is 2% of packets in each direction, dropped one by one by nftables. The rivals are
MooseFS 3.0 and SeaweedFS with two copies, through their mounts, with TCP's minimum retransmit time at 5 ms. Wick
goes through its own client, and always syncs both copies.

### 4 KiB files saved and named, a second

`bench/files/compare.py small --loss N`, with MooseFS told to sync: medians and ranges of three alternating rounds, on
a quiet 32-core VM, from a build before the store's last tuning. The targets are 4× MooseFS for one writer and 20,000 for many. Without loss both are only just met.

| Writers | Loss | Wick | MooseFS | Ratio |
| --- | --- | --- | --- | --- |
| 1 | None | 903 (887 to 930) | 224 (186 to 228) | 4.0 |
| 1 | 2% | 871 (863 to 871) | 79 (74 to 81) | 11 |
| 512 | None | 20,200 (18,800 to 21,300) | | |

One writer waits for [one commit](#one-commit). Many are bound by the servers' three loops.

### One 2 GiB file, in MB/s

`bench/files/compare.py large --loss 2 --only wick`, two rounds on a quiet machine. The better rival is SeaweedFS, which
does not sync; its figures are [those taken beside the mount](#one-2-gib-file-through-the-mount) minutes before. The target is 2×.

| | Wick | SeaweedFS | Ratio |
| --- | --- | --- | --- |
| Saved | 500, 532 | 431 | 1.2: **missed** |
| Read cold | 839, 951 | 228 | 3.9 |

"Cold" is a new client; the servers' page cache is warm. Saving is bound by the writer's four sending cores, and reading
by the reader's loop.

A `put` of 2 GiB survives the death of either holder. It took 18 s when one was killed halfway, and 23 s at 2% loss when
the other was killed at the very end, on a busy machine, and used 141 MiB. To check it, run
`WICK_LARGE_MIB=2048 python3 -m unittest test_files -k large_put` in `tests/system`.

### One 1 MiB file at a time

`wick bench files --size 1M --duration 1s` at 2% loss, on the same quiet machine: the ranges of three runs.

| | p50 | p99 |
| --- | --- | --- |
| Saved and named | 7.0 to 8.1 ms | 9 to 16 ms |
| Read cold by name | 3.2 to 3.4 ms | 5 to 9 ms |

### A crowd

`bench/files/crowd.py`: 200 processors run `cksum` on the same cold 100 MB file at once, at 2% loss, on all 32 cores
of a quiet machine. Everything that the servers sent is counted at the firewall. The target is at most 10 copies.

| | Until the last has finished | Copies sent by the servers |
| --- | --- | --- |
| All alive | 7.7 s | 2.5 |
| 20 killed after a second | 8.2 s | 2.4 |

### Space and repair

`bench/files/repair.py` wipes one server and waits until no file is short of copies.

| Files | Refilled at | Index, for each copy |
| --- | --- | --- |
| 4 KiB | 21,200 files/s | 77 bytes |
| 2 MiB | 393 MB/s | 525 bytes |

Each chunk also has an 80-byte header, and a file's catalogue keys and record are about 150 bytes before compression.
In memory a server keeps only its tables' filters and indexes, about 2 bytes a key: one key for a name, three for a file
and one for each chunk that it holds. From these, by arithmetic:

| For 40 million files of 90 TB, on 12 servers | |
| --- | --- |
| Volumes | 180.1 TB, or 15 TB a server |
| Indexes | About 50 GB, or 4 GB a server |
| Catalogue, with five members in each group | 30 GB, or 2.5 GB a server |
| Refilling one server on a new disk | 11 hours, since that server is the only receiver |
| Making a lost server's copies on the other eleven | 1 hour, if each takes them at the rate above |

## The mount's speed and conformance

### Speed

```
sudo bench/mount/compare.py        # --work, --systems, --loss and --rounds choose
```

Measured on a quiet 32-core AMD EPYC virtual machine, with 2% of packets lost each way. The rows ran
three at a time, on separate cores. Each system keeps two copies, but only Wick syncs them before `close` returns. MooseFS
3.0 and SeaweedFS have TCP resending after 5 ms, and MooseFS caches names for 60 s. Figures are medians of two to four
runs, taken in turn.

| Work | Local disk | Wick | Wick, sealed | MooseFS | SeaweedFS | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Warm `stat`, µs | 1.7 | 2.1 | 2.2 | | | 2× local |
| Warm failed lookup, µs | 1.3 | 1.6 | 1.6 | | | 2× local |
| Warm open, 4 KiB read and close, µs | 4.0 | 31 | 32 | | | One FUSE round trip |
| A cold compile with the C++ standard headers, ms | 888 | 985 | 1,108 | 2,026 | 3,280 | A fifth of the best rival's added time |
| The same as a job, with its launch | | 1,047 | 941 | | | |
| Its sequential round trips at 2 ms of delay (11 runs) | | 15 | 16 | | | 25 |
| `tar` unpacks 783 files, s | 0.05 | 2.5 | | 12.1 | 16.0 | 2× the best rival |

One compile's own time varies by a fifth on this machine, so the cold rows are rough, and the round trips ranged from 6
to 33. `--work warm` sets each warm compile against the local ones just before and after it. *Waits* are its wall time
less the compiler's user time, which varies less. Medians of 20:

| Added to a warm compile | Ordinary | Sealed | Waits alone: ordinary, sealed | Target |
| --- | --- | --- | --- | --- |
| On a workstation's mount | 7.6% | 9.7% | 6.6%, 5.4% | 10%: met, within the noise |
| As a job, from launch until its output is saved | -0.4% | -0.4% | 2.1%, 1.5% | 3%: met, within the noise |

MooseFS adds 64% to a warm compile, and SeaweedFS 203%.

- A warm open is one FUSE round trip, in which the capability is checked. A compile on a workstation makes about 700.
- `tar`, `cp` and `rm` wait for one commit for each file, because a call that has returned must survive the
  workstation's crash. `wick put -r` and `wick rm -r` batch their commits, and are
  [over ten times as fast](#everyday-operations).

### One 2 GiB file through the mount

`--work stream`, alone on the same machine, in MiB/s. Each figure is a run; Wick's and SeaweedFS's alternated, and
MooseFS's are from an earlier run of the same kind. Each read is by a new client. The target is 2× the best rival.

| | Local disk | Wick | SeaweedFS | MooseFS | Ratio |
| --- | --- | --- | --- | --- | --- |
| Written | 1,780 | 481, 454 | 413, 410 | 221 | 1.1: **missed** |
| Read just afterwards | 2,310 | 753, 797 | 214, 226 | 166 | 3.5 |
| Read again | 2,277 | 824, 805 | 214, 215 | 171 | 3.8 |
| Read from a sealed tree | | 751, 787 | | | |

- A write is bound by the cost of each packet: the mount's loop and both holders' are about 85% busy. The disk is not
  the limit, since servers on tmpfs gave 442. [The journal](mount-writes.md#large-writes) has what was tried.
- Root's mount has Linux read 4 MiB ahead. Other users' mounts and jobs' get 128 KiB, and read 570 to 640 (2.7×;
  `READ_AHEAD_KIB=128`).
- The benchmark touches the memory first, because a new virtual machine pays for its first use of each page. Without that
  (`--untouched`) one run wrote 336 and read 613; with 128 KiB of read-ahead such a read falls to about 250.

### Many writers in one directory

`bench/mount/writers.py`, at 2% loss: each processor looks for and writes 20 files, all in step. Every packet to or from
them is counted, here over 8 s. The target is that the packets for each file do not grow with the writers.

| Writers | Packets for each file | In the simulator, names alone |
| --- | --- | --- |
| 7 | 10.9 | 3.6 |
| 700 | 18.3; 15.6 until the last had ended | 3.5 |
| 700, with a directory each | 29.0 until the last had ended | |

The growth comes from the load and not from sharing, since a directory for each writer costs more.

### Conformance

**fsx** (from xfstests) passes 100,000 operations on its defaults, and 5,000 on an 8 MB file that is closed and opened
again as it goes (`-c 20 -l 8000000 -o 1000000`). **fio** passes `--verify=crc32c` for random writes through `psync`,
`mmap` and direct `libaio`.

**pjdfstest** passes 2,894 of 8,792 checks on a mount made by root with `--allow-other`. Most of its tests begin by
making a pipe or a device or by giving a file away, which the mount
[refuses](../docs/guide/mount.md#differences-from-a-local-disk). With pipes, sockets and devices taken out of its loops over file
types, it passes 1,877 of 3,308. The rest fail for these reasons:

| Cause | Checks |
| --- | --- |
| Owners are not stored. These pass in a trial build that keeps owners in memory | 1,088 |
| Pipes, sockets and devices | 184 |
| Hard links | 52 |
| `unlink/00.t`, which needs both of those | 70 |
| `chown` does not move the change time | 14 |
| The access time is not kept; `utimensat/09.t` stops for that reason too | 10 |
| Marked by the suite as failing on Linux | 9 |
| A directory's link count is 1 | 4 |

The first four are refused on purpose. A stored owner would protect nothing, since capabilities are the only authority
and user numbers differ between machines. A pipe or socket would show on every machine and connect only one. A hard
link would stop being one at the next write, which makes a new file.

## Replicas

The rates of commits and reads, the wait when a leader fails, and the times to restart and refill a server are under
[names](#names).

### One commit

`wick bench names --work changes --clients 1` and `wick bench files`, on a quiet 32-core AMD EPYC VM. All the servers
share one ext4 disk, on which three syncs at once take 0.33 ms.

| Servers | Loss | A change: p50, p99 | A 4 KiB file saved and named: p50, p99 |
| --- | --- | --- | --- |
| 3 | 0% | 0.69, 0.98 ms | 0.89, 2.6 ms |
| 3 | 2% | 0.71, 2.1 ms | 0.89, 3.0 ms |
| 12 | 0% | 0.81, 1.2 ms | 1.06, 2.9 ms |
| 12 | 2% | 0.91, 2.5 ms | 1.08, 3.0 ms |

The sync is about half of a commit, and most of the rest is waking cores.

### Idle

Twelve idle servers use 0.16 of a core together.

## Threads, the store and the sandbox

Measured on 12 cores of a shared 32-core VM, with other work running.

### Threads

`build/bench_platform threads`

| Operation | Time |
| --- | --- |
| Spawn, run and join a thread | 0.2 µs |
| Spawn, block and cancel a thread | 2.9 µs |
| Restart one of 100,000 timers | 0.12 µs |
| Offload nothing and come back | 33 µs |

### The store

`build/bench_platform store FOLDER 40000000`: 40 million names with 120-byte values in 12 stores, from one thread.
Linux's page cache held the tables.

| Operation | Result |
| --- | --- |
| Write a batch of 100 names | 240 µs |
| Close and reopen one store | 32 ms |
| Look up a name at random | 92 µs |
| Look up a missing name | 13 µs |
| Look up one of 1,000 busy names | 11 µs |
| Peak memory of the process | 1,153 MiB |

### The sandbox

A sandbox's share of `wick run -- true` is START plus RUN in `wick trace`: 2.8 ms at the median, of which about
1.3 ms is what any `true` costs on this machine. An idle processor is six processes: the node, its launcher, and two
for each spare sandbox. Each of the five that are not the node has under 50 KiB of private memory and 68 KiB of
page tables.

## Starting and stopping

On 12 cores of a shared 32-core VM, one run each, timed by the shell.

| Command | Time |
| --- | --- |
| `wick up --servers 12 --processors 700 --workstations 300`, in a new folder | 3.7 s |
| `wick status`, which asks all 1,012 nodes | 0.44 s |
| `wick down` | 0.37 s |
| `wick up` again | 6.2 s |

## The cost of watching

`wick web` on `wick up --servers 12 --processors 700 --workstations 300`, on a shared 32-core VM with a load average
near 90. One run each.

| What | Figure | Taken with |
| --- | --- | --- |
| `wick-web` with no browser | 0.4% of a core, 20 MiB | `/proc`, over 20 s |
| The state that a page asks for every 2 s | 124 KB in 8 ms | `curl` |
| `/metrics` | 184 KB in 5 ms | `curl` |
| The tasks of a job with 100,000 frames | 1.3 MB in 99 ms; a page asks at most every 10 s | `curl` |
| `wick top --once`, which waits 0.5 s between two samples | 0.56 s, 31 ms of it on a core | `time` |
