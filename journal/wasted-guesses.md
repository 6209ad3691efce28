# Guesses that frames wasted

## The problem

Frames put 1.2 bytes on the wire for each useful one, which met the target. But neighbouring frames share most of their tiles. Replaying their reads through a model of the cache showed that
0.7 would do. The profile of core time was flat, with nothing of Wick's own above 3%, so the way to spend less was to move less.

One cold frame that needs 41 MB of tiles fetched 65 to 73. Counting them by cause, and matching a trace against the true tiles, found these:

| Cause | MB | Now |
| --- | --- | --- |
| The first two of 50 textures that the scene mentions | 8 | None is guessed if so many are mentioned |
| The allowance of whole files that is meant for short jobs | 9 | Misses in huge files use it up |
| A mapped tile at a file's start looked like a stream. The lead made Linux's guesses free, so they were served, which lengthened the stream | 10 | Not in a file that is being read here and there |
| Linux's guess after a `pread` | 6 | [Filled](filling-tiles.md) |

It now fetches 44 to 54. Two more causes showed only with many frames:

- **Each frame overwrote the lessons of those beside it,** since it added to the profile that it had fetched at its start. After 48 frames the profile had one run, so the next 48 all fetched that
  one frame's own tiles and simulation. A long job now fetches the profile again first.
- **A plan was paid by hits that cost nothing.** A warm node has the popular tiles, and those hits kept it fetching the others, which were mostly never read. Only fetched tiles now count.

## The cache's order

In the model, evicting the longest unused tile changed nothing for three waves of frames. By the eighth it missed 40 MB a wave where a random choice missed 51, and an endless cache 24. With half
the room it was 5% worse. A bonus for frequent use added nothing.

## What they gain

48 frames of 40 MB of tiles on 8 processors, once each on a saturated 32-core machine. Each row includes those above.

| | Wire bytes for each useful one | Core-seconds for each useful GB |
| --- | --- | --- |
| Before | 1.26 | 15.8 |
| Mentions, lessons, the plan and the cache's order | 1.20 | 14.8 |
| The allowance | 1.10 | 13.7 |

## Polling

A mount polls for 2 ms after each of several quick requests, if a core is free. A frame's tiles kept that going for its whole life. `bench/frames/run.py` at full size, in three alternating
runs on a quiet 32-core virtual machine, with all the changes above but the one for a file's first tile:

| | Reads keep it polling | They do not (chosen) |
| --- | --- | --- |
| A frame's overhead at p50, s | 3.2, 3.0, 2.8 | 3.5, 3.0, 2.8 |
| At p99 | 8.6, 6.6, 7.0 | 6.5, 5.9, 5.3 |
| Core-seconds for each useful GB | 17.8, 13.5, 13.5 | 14.2, 13.2, 12.4 |

The p99 is twice the p50 because the first third of the frames find every cache empty, and fetch three times as many tiles.
