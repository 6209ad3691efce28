# A full link

**The problem.** [At full size](where-the-time-goes-with-ranges.md), each server's own queue dropped over a thousand packets a second. Names waited behind tiles, leaders changed, and the pool read a tenth of what it had.
Each channel has a window, but 700 of the least windows still overflow one link. Small windows also mean small packets, and a lost answer brings an inquiry, a suspicion and a call. So an overload feeds itself.

## Options

| Question | Chosen | Not chosen, and not built |
| --- | --- | --- |
| How does a sender see its queue? | Tracers and receipts, which work for any device | `SIOCOUTQ` or a small send buffer: a tun device disowns its packets, so both show nothing. `IP_RECVERR`: it reports only a queue that is already full, and lets forged ICMP fail sends |
| A rate or a window? | A window, which stops when the link stalls | A rate: 20 ms of stall at 200 MB/s fills a queue of 500 packets |
| Whose acknowledgement frees room? | Anybody's, since the way out is one queue | Each reader's own: stalled and dead readers would hold the window |
| What is the empty link's round trip? | Measured in drains, over all channels | Each channel's shortest: one that opens during a queue takes it for distance |
| In what order? | Start-time fair queueing, across the loops | Classes with fixed priority: 700 readers of small replies would all be in the first |

## What it gains

Simulated, by `tests/kernel/full_link_test.cc`. Readers have eight threads that read tiles of 32 KiB without a pause. The useful share is of what the link can deliver at that loss, and is good to about 0.04. The runs before had a second less to settle.

| Case | Useful: before; after | The least reader's share | A small call's p99, ms | Drops for each tile | Inquiries for each tile |
| --- | --- | --- | --- | --- | --- |
| 300 readers, 100 MB/s, a round trip of 2 ms | 0.90; 0.94 | 0.58; 0.98 | 112; 6 | 38; 0 | 6.2; 0.04 |
| 700 that stall, 200 MB/s, 2% loss, jitter | 0.81; 0.97 | 0; 0.57 | 1,873; 16 | 77; 0 | 4.4; 0.02 |
| Half of them by calls, 2% loss | 1.0; 0.94 | 0.13; 0.64 | 36; 11 | 18; 0 | 2.3; 0.07 |
| A queue of 64 packets of 1,500 bytes | 0.72; 0.82 | 0; 0.72 | 143; 4 | 299; 0.5 | 21; 0.01 |
| 30% loss | 0.84; 0.87 | 0; 0.83 | 448; 170 to 2,000 | 3.6; 0 | 3.1; 0.55 |

In a simulated cluster of 4 servers at 20 MB/s and 60 processors, on two seeds, a `mkdir` took 304 and 322 ms without the window, and 55 and 37 with it. Suspicions fell from 3,500 to under 80, and both read as many tiles.
Neither changed a leader. When a server died, the slowest tile took 0.1 to 0.2 s longer, on idle links and on full ones.

Between real processes, on a machine whose load was about 90, so that times are rough:

| | Before | After |
| --- | --- | --- |
| `bench/calls/run.py full-link`, ranges at 200 MB/s with no loss, three runs in turns: MB/s | 165, 166, 166 | 183, 192, 192 |
| A small call beside them, ms: p50; p99 | 26 to 31; 113 to 201 | 3.5 to 5.4; 16 to 30 |
| Core-seconds for each GB | 31 to 33 | 11 to 14 |
| Once at 2% loss and 2.8 ms: MB/s; p50; p99 | 147; 40; 168 | 188; 5.6; 18 |
| Replies with no loss, with the first design: MB/s; p50; p99 | 175; 23; 48 | 169; 4.1; 14 |
| 20 cold frames with `--server-mb 15`: new leaders | 0; 40; 20 | 0; 0 |
| Their median overhead, s | 7.5; 11.3; 9.1 | 7.9; 7.3 |
| A compile beside them, p50 ms | 964; 718; 877 | 145; 281 |

The frames' runs also differ in other changes, such as [mates](../docs/internals/mates.md). With `--shape small --frames 32 --readers pread --offload`, the slowest frame's overhead was 0.45, 0.51 and 0.69 s,
and 0.61, 0.48 and 0.44 with `--kill-after 1`.

## On separate machines

The window assumes one queue for all destinations, and a steady lower quartile. Namespaces give both by construction. Does it also keep a userspace tunnel full, with real stolen time? One virtual machine of 8 cores served
700 readers on four others, at 2% loss and an MTU of 9,000. A sixth made small calls. The runs took 8 s, in turns.

| | Useful MB/s | Drops a second | A small call, ms: p50; p99 |
| --- | --- | --- | --- |
| Ranges, before | 276, 283, 276 | 185,000 to 259,000 | 67; 1,225 and 31; 1,015 and 73; 1,997 |
| After | 559, 661, **172** | 0 | 4.0; 21 and 4.3; 15 and 11; 98 |
| Replies: before; after | 214; 482 | 20,000; 0 | 19; 112 and 3.8; 13 |
| Only 12 readers, before, as the limit | 619, 681 | 0 | 1.7; 5.0 |
| 24 readers: before; after | 697; 766 | 0 | 2.6; 7.7 and 2.5; 8.5 |

In the run of 172, the round trip wandered between 2 and 28 ms whatever was sent, probably because the host took the tunnel's core. The window then shrank after two slow rounds, and fell from 3 MB to 200 KB.
It now follows the best of 12 rounds. A simulated delay that comes and goes left 0.52 to 0.67 of the link useful, and now leaves 0.88 to 0.93. That has not been tried on separate machines.

## What went wrong on the way

- **The first drain was as large as the first window.** It overflowed a short queue, that loss was taken for the path's own, and the window grew to its limit. Drains now go by what has been carried.
- **A burst that is longer than the queue always loses the tracer behind it,** so no receipt ever came, and nothing was read. A try now has a tracer in front too.
- **Probes for larger packets overflowed the link** when a crowd began together, which left its packets small for seconds. They now go with their channel's turn.
- **Readers' turns fall into step,** so a tile that was asked for in two parts waited a whole round for the second. An idle sender now saves up 64 KiB.
- **A heartbeat can take several packets,** and then waited for a receipt from readers that had no core. Leaders changed 18 and 36 times in two real runs, which that may explain. Short messages between servers now never wait.
- **Chunks' timers kept a link overflowing for two seconds,** since their repairs take no turns. They now allow for its round trip.
- **The window began at eight channels.** Behind a queue of 40 KB, eight readers then got 0.79 of the link, where their own windows get over 0.8. Spreading the bursts had raised a crowd's share there from 0.66 to 0.78. It now begins at 16.
- A simulated link that stalls for half of the time did not show the fault of the slow run. Only delay that is independent of the load did.
