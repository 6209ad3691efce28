# Answering reads on every core

## The problem

[Shards](shards.md) took the packets off a server's first loop, but every handler still ran there. From 1 core to 8,
lookups in one directory went from 57,000 to 140,000 a second, and changes from 33,000 to 60,000. The first loop spent
2.6 to 3.6 µs on each lookup even when they came in batches, so no number of cores could pass 400,000 a second.

## The options

| Option | Verdict |
| --- | --- |
| Groups on several loops, with a log and a store each | Not built; see below. It does nothing for one hot group |
| Each shard holds a cache lease, as a client does | Not built. Every change to a cached name would wait for a crossing to each shard and back, and for a whole lease if one had lost its core. Busy shards would renew leases in every group |
| Shards run the handlers on their own copies of the keys | Not built. It would share entries between users, but the claims, the removed accounts and the lease table would have to be readable from every loop, and each call would still pay for its handler |
| Other servers answer from leased caches | Not built. Clients would need channels to more servers, which is [what made failovers collapse](collapse.md) |
| Shards keep whole replies, and check them against counters that the first loop writes | Chosen. A change pays a few stores and waits for nobody, and nothing stored or sent changes |

The counters are the one exception to loops sharing only messages. They have one writer, and in the simulator the loops take
turns, so seeds still replay.

A reply depends both on the keys that it read and on the objects that it observed. Keys alone would miss a new claim, which is
stored under its own id. Objects alone would rely on every write having a topic, and topics cover only what clients cache.

## Figures

`bench/cores/run.py lookups --threads 4` on a quiet virtual machine with 8 cores: 4 for three servers, and 4 for the clients.
Four cores give three shards. Times are microseconds of processor time for each call, and include a loop's polling. One run
each, except where there are three figures. The same code differed by up to a quarter between runs.

| Load | Cores | Before | First loop; shards | After | First loop; shards |
| --- | --- | --- | --- | --- | --- |
| One directory, 256 clients with one call each | 1 | 59,000 | 10.1, and 6.3 on helpers | 59,000 | The same |
| | 4 | 276,000 | 3.1; 9.8 | 324,000 | 0.18; 8.8 |
| One directory, 4 clients with 128 calls each | 1 | 275,000 | 3.5 | 342,000 | 2.9 |
| | 4 | 381,000 | 2.6; 1.7 | 875,000 | 0.06; 1.2 |
| 24,000 names in all the groups | 4 | 278,000 | 4.4; 8.7 | 597,000 | 0.29; 5.9 |
| A million names, chosen evenly | 4 | 155,000, 132,000, 129,000 | 9.3 to 10.9; 13 to 15 | 151,000, 146,000, 126,000 | 9.3 to 10.5; 14 to 16 |
| Changes, on all 8 cores unpinned | 4 | 54,300 | 42; 6.5 | 53,800 | 43; 6.9 |

One core has no shards, and so no cache. Part of the gain from more cores is therefore the handler that no longer runs.

Jobs showed no difference that the noise would let us see. `bench/studio/run.py peak --processors 30 --seconds 10` has only 14 jobs. Their
median overhead was 55 ms before and 48 after. With `server_cores = 4`, six pairs of runs gave 38 to 56 before and 45 to 70 after. Runs
of 40 s, made while the machine's host was busy, gave 168, 142 and 93 before, and 59, 133 and 81 after.

The outside check found no breach in three runs. Sampled in one of them, 2 to 7% of the busiest servers' replies came from the cache.
ThreadSanitizer reported no race under `test_shards.py` and both benchmarks.

## What went wrong

- **The earlier figure of 140,000 was probably the clients' limit.** Each client was a system thread, which had to be woken for every
  reply. With 32 such threads the cache only raised 139,000 to 169,000, and over a quarter of the shards' time went on waking
  them. With 256 sockets on four threads, the old code already served 276,000. `--apart` now gives that load.
- **The first filter admitted too much.** A shard asked for a warrant if it had seen the request among its last 65,536. Over a million
  names that filled the cache with replies that were evicted unused: 128,000, 141,000 and 141,000 a second, against 161,000,
  169,000 and 135,000 with no cache. With 4,096 the loss is within the noise.
- **The first tests could not fail on keys.** Eight faults were planted one at a time. The simulated cluster caught the six in the
  lease, the clock, topics, claims, removals and reissued logins. It missed the two that stopped marking keys, since every change
  in those tests also has a topic. `warrants_test.cc` was written for them.

## What remains

| Calls | Bottleneck |
| --- | --- |
| Popular reads, one from each client | Linux's UDP path. It is three quarters of a shard's 8.8 µs, and a third of that delivers the reply over loopback. Wick's own code and the C library take 2 µs. A shard serves 110,000 a second, so seven should serve about 770,000 |
| Popular reads in batches | The clients' four cores. The shards were a third busy |
| Reads that seldom recur, and all that take or renew a lease | The handler on the first loop, as before |
| Changes | The first loop of every member, at 13 to 15 µs for each change |

With two cores, applying is 41% of that loop's time, the handlers 28%, and the rest is packets, Raft and the log. No function has over 7%. Moving
only the state machines to other threads would remove 29%, for 1.4 times the rate, and would make a race of every signal and counter
that a machine touches. So four times the rate needs whole groups on other loops, each with its own kernel, permits, log and store, and a
migration of the last two. That was too large a change to the recovery path to make along with this one.

Several servers on each machine come close to that design, since each has its own loop, log and store. With 12 servers on the same
8 cores, each first loop spent 8.5 µs for each change in the cluster, against 12.8 with 3. The machine was full, and the rate fell from
60,000 to 39,000. Groups then have five members, and each loop's batches are smaller. So that design would gain less than its count of
loops suggests, unless the loops shared their syncs and packets.
