# Where a job's overhead goes

Release 0.1.0 had a p50 of 25 ms and a p99 of 53 ms at the peak, against targets of 15 and 50. A profile showed nothing
above 4%. So we logged every call, every FUSE request and every step of the sandbox, from all 1,012 nodes, into one
shared file, and read single jobs from start to end. We did that on loopback, and again at a 10 ms round trip, where
each wait for the network stands out.

## On loopback

| What the trace showed | Cause | Change | Effect |
| --- | --- | --- | --- |
| 2 to 3 ms from the order to the `exec` | Binding the index and entering the directory came after the commit | The command gets ready during [the commit](control-path.md), and waits at a gate | 1.5 to 0.3 ms |
| A job's first lookup waited up to 5 ms | Sixteen prefetching threads shared one count of steps, so the loop was held until all had yielded | They yield by the clock | Not timed alone |
| 16% of the sandboxes' time in one `kill` | `kill(-1)` walks every process of the machine, not only of its namespace | Skipped if no child is left | Sandboxes took 0.9 cores at five times the jobs, from 1.25 |
| 9 lookups as the compiler starts | It checks each include folder | The index answers | 37 FUSE requests a compile to 28 |
| 16 writes a frame | A 64 KiB stdio buffer | 256 KiB | Renders' p50 26.1, 30.1, 24.5 against 25.6, 30.2, 24.8, 28.1, 22.3, 21.0: within the noise |
| 1.1 ms from a compile's `close` to its commit | `as` opens its output for reading too, so two threads were started to search its mappings | A lone writer's are read on the loop | The close: 3.2 to 2.4 ms |
| Servers waited longer for a core than they ran, at load 140 | Linux lets a running task finish its slice | Loops ask for the shortest slice | Waiting fell from 48 and 65 s to 39 and 15 s. On a quiet machine, no difference could be seen |

## At a 10 ms round trip

| What the trace showed | Change | Round trips |
| --- | --- | --- |
| The workstation asked three or four groups in turn for the output's name | It remembers the crossings, and asks all at once | 3 or 4 to 1 |
| The first read of a new file waited while its holder asked for a verdict | The leader tells the holders after the commit | 2 to 1 |
| Naming the output waited for other caches after its commit | They are told during it | 3 to 2, unless one has just fetched something |
| A frame's chunks were still being relayed when it was closed | The first eight go to both holders | About 1 fewer |
| Prefetching waited for the leases to be renewed | It starts from the last known names | 1 fewer |
| A compile's first open set off the fetching of every neighbouring folder, 7 MB | Not while its includes are on their way | None, but 97 calls to 55 at p95 |

The last five together took a compile's p50 from 114 to 91 ms, in one run each.

Telling holders early is safe only if those that fetch the directory again before the commit are told a second time.
With that check taken out, 5 of 24 seeds of the freshness test fail.

## A cascade at five times the jobs

One run had a p50 of 3 s. A cold processor asks one leader for all eight include folders, which cost it about 2 ms. When
that leader fell behind, jobs lasted longer, more processors were needed, and each was cold. Worse, once its answers took
longer than a lease, a lookup renewed the lease for ever, since each new one had run out on arrival. A lookup now accepts
any lease that reaches past its own start, and the leader reuses a listing until the directory changes.

## 240 frames at once

These changes made the start of a large job later: the last of 240 frames started after 97 to 154 ms in five runs, where
0.1.0 took 69 to 95 on the same machine. The trace showed the run leader doing 240 key exchanges, then all the orders going
out together, and then the first frames filling the cores. Opening the leader's channels ahead brought the median order
forward from 84 and 101 ms to 63 and 59 on a busy machine. The usual time slice made no difference. What was left was the
last few orders, which came up to 100 ms after the rest.

A second trace gave the cause. The answers to 240 `Prepare`s wait 13 ms while the leader is still sending, so each channel
takes that for its round trip, and a lost `Start` waits three times as long. An unanswered `Start` now goes again as a new call
after 4 and 16 ms. In turns, the last frame started after 90, 96 and 106 ms with that, and 132, 173 and 126 without. The
copies still leave late, at about 55 ms: on one machine the leader has had its share of a core by then, and waits behind
the frames that it has just started.

## Wrong guesses

- **Slow FUSE reads.** On a new virtual machine a 128 KiB read took 0.6 ms instead of 0.03. The host was giving the guest
  its memory page by page. Touching 32 GB first took one pair of runs from p50 33 and p99 98 to 27 and 59, though
  the second was also simply later. The benchmark
  does not do that, so a new machine's first run is its worst.
- **Huge pages** for the nodes' heaps, for the same faults: p50 36.9 and 21.9 against 24.5 and 21.6. No gain.
- **Sending a frame's last chunk at once**, without waiting for the others, should have saved a transfer. Its close took
  5.8 ms against 5.4 to 7.2.
- **Waits of 3 to 4 ms** looked like the scheduler's slice. But they match the first retry of a lost handshake just as
  well, and the shorter slice did nothing on a quiet machine.

## Considered, and not built

- Returning from `close` before the commit would hide about 2 ms behind the program's exit. Everything else that the job
  shows to the world, its output too, would then have to wait for that commit.
- Pushing a frame to the waiting workstation as it is written would hide its read, about 5 ms. It would help only a
  program that waits for a job and then reads its output itself, such as the benchmark.
