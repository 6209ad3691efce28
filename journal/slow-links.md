# Slow links

**The problem.** [The link's window](a-full-link.md) carried the peak at full size. But three servers with links of 50 Mbit/s, under four times what those carry, still changed leaders 164 times in 30 s behind a queue of 500 ms.
Behind a queue of 5 ms their readers got half of the links. An outside test of slow links had shown both in 0.5.0, and its rig is now `bench/links/run.py`.

A trace of every receipt showed four causes.

1. **The window applied only while 16 channels sent in 200 ms.** A slow link carries 38 tiles in that time, so it was on and off. Off, a dozen channels' first megabytes were two seconds of queue. On again, it measured that queue as distance.
2. **A queue that counts bytes drops no tracers.** It dropped about two thirds of the bursts' bytes, and nearly every receipt came back, after at most 10 ms. The window took that for an empty link, and grew to a megabyte.
3. **One tile was the whole window,** which is 16 to 40 KB there.
4. **A third of the bytes were wrong guesses.** Each job may fetch 16 MiB of a numbered sequence on trust, and the rig's textures are numbered. Those came as ordinary calls, with the share of a needed read.

## What each change gained

Real processes, a factor of 4, one run each of 12 to 30 s, on a machine whose load was 30 to 110. Counts are therefore better than times. "Useful" includes tiles from caches and mates, so it can pass 100%.

| Step | Queue | Useful | Bytes sent for each | Dropped | New leaders | A lookup's p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 500 ms | 65% | 1.44 | 12% | 164 | 1,252 |
| A loose window, and a tight one that lasts | | 44 to 62% | 1.5 to 2.1 | 0 | 0 to 23, all in the first 2 s | 236 to 590 |
| It forgets an unused size; less is guessed on trust | | 119% | 0.84 | 0 | 0 | 52 |
| Before | 5 ms | 49% | 2.03 | 26% | 0 | 68 |
| Those two steps | | 92% | 1.08 | 35% | 0 | 66 |
| Receipts tell what was missing | | 103% | 0.93 | 12% | 0 | 25 |

The second row is worse than the first for bytes, since its runs were shorter, and the guesses cost a fixed amount for each job.
Sending answers in parts was measured in the simulator, with eight readers behind a queue of 40 KB: 0.60 to 0.73 of the link without it, and 0.80 to 0.84 with it and rarer drains.

[The manual](../docs/performance.md#slow-links) has the final figures, in turns with 0.5.0 on a quiet machine. The shallow queue then dropped 1 to 3%.

**Uneven links.** A simulated cluster then used only 0.74 of its links on one seed, and from 0.82 to 1.21 on seven others. The windows were right: chance had put most first copies on two servers of four, and only frames chose between holders.
Any reader of a part now goes to the second holder while the first one's link is much fuller. The same eight seeds give 1.07 to 1.23. The figures of real processes are from before that.

## What was tried and dropped

| Idea | What came of it |
| --- | --- |
| A loose window for a lone channel too | 4 MB on an idle channel took 6.4 ms for 6.0, and a reader of tiles sent receipts. A lone channel's own window bounds it, so it is exempt |
| A loose window for requests too | A save of 513 KB to two holders took a round trip more. Servers give those their turns |
| Tight after two late receipts | Any few readers who began together made it tight, on any link. It now waits 300 ms for the channels' own windows |
| After loss, cut to what the link was seen to hold | One false verdict took the window to 16 KB for half a second. A crowd of saves got 0.27 of its link |
| Loss without delay is the path's own | In a gross overflow only the tracers in front of bursts return, and those meet no queue. The window grew to 4 MB, and 20 times as much was dropped |
| A small first window for the way in too | Senders that had stopped looked like an overflow while it grew, and a crowd got 0.15 of its link |
| The channel's usual shortest round trip as the path | It creeps up by 1/64 with each sample, so it follows a queue within milliseconds |
| Gentler cuts, quicker regrowth, or more tolerance of loss, behind a queue of 40 KB | None moved 0.80 of the link. Pacing bursts at 4/3 of the window's rate, in place of 8/7, gave 0.81 to 0.85 |
| Refusing all guesses on a full link | Not built. A cold compiler would come a chunk at a time, and find no peers |

**A wrong turn.** The first receipts that told of missing packets reported 68% loss on a clean, fast link. A tracer had overtaken its burst, which a helper thread was still encrypting. Such a tracer now vouches for nothing.

## What it costs

[Slow and distant readers](bugs/slow-readers-held-up-near-ones.md) needed a second design. Tracers and receipts are a byte longer. Two or more readers that begin together on a fast link share one megabyte for their first round trip, and then double it.
While links are full, a job that reads a sequence gets none of it ahead until it reads each file.

The simulator's tests of shares sit near their bounds, and other seeds than CI's miss one by a few hundredths: 7 times in 10 seeds before, and 4 times in 8 after, among about 20 tests.
When a path's own loss jumps from 15 to 30%, one seed in eight gets only 0.6 to 0.7 of the link for the next second or two.
