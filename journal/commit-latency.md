# What a commit waits for

Figures are from a quiet 32-core VM whose servers share one disk.

## One commit

A lone change took 0.70 ms on three servers. Three syncs at once take 0.33 ms there, and the rest is six wake-ups: four
of loops, and two around the thread that syncs. A job's path has three commits, so these were tried.

| Three writers, 512 bytes each | p50 | Processor time |
| --- | --- | --- |
| Write, then `fdatasync` (kept) | 332 µs | 81 µs |
| `O_DIRECT` with `O_DSYNC` | 323 µs | 60 µs |
| The same by Linux's asynchronous calls | 315 µs | 36 µs |

That was too little to justify a second way of writing the log.

The guess that the syncs queue behind each other on the one disk suggested sending entries to a bare majority, and to the
others 1.5 ms later ([patch](commit-latency-majority-first.patch)).

| A lone change: p50, p99 in ms | To all (kept) | Majority first |
| --- | --- | --- |
| 3 servers | 0.69, 0.98 | 0.65, 1.14 |
| 3 servers, 2% loss | 0.71, 2.06 | 0.62, 1.86 |
| 12 servers | 0.81, 1.15 | 0.84, 1.43 |
| 12 servers, 2% loss | 0.91, 2.52 | 0.94, 2.64 |

It helps three servers a little and hurts twelve. With a disk for each server it could only hurt.

A follower now starts its sync before it applies the entry before. That is at most 5%, which a busy machine could not
show.

## A thousand at once, under loss

The p99 was 0.30 of etcd's, against a target of 0.25. The profile of a server's loop is flat: applying is 31%, serving
22%, and the largest single function, a miss in the cache of keys, 6%. Prefetching those tables, parsing into an arena and
freeing a command before its wait moved the p99 only from 34.6 to 32 ms, which is within the noise.

The tail was not the processor's. Without loss the p99 was 24 ms. The retry timer must allow for the time that the
server takes, so a lost request waited for that twice. With many calls on one channel, the next packet shows the loss at
once.

| Three alternating runs | Changes a second | p99 |
| --- | --- | --- |
| Timers alone | 66,700 to 77,700 | 30.0 to 33.9 ms |
| Resending at a gap (kept) | 67,300 to 70,600 | 25.2 to 27.0 ms |
