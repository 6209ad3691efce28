# Opening textures

## The problem

[At full size](where-the-time-goes-with-mates.md), a frame's threads spent 13% of their time in opening 600 textures, though nothing in the folder changed.

The names were cached. But a node's first open of a file waits for a verdict, and only a profile's files had theirs fetched ahead. A small file's comes with its neighbours' bytes, and a large file had no such rule.

## Options

| Option | |
| --- | --- |
| Answer the open at once, and check at the first read | Linux may have the pages already, and a revoked file would open |
| A verdict for a whole folder | A file's capability is revoked by itself. It would be a new cache |
| Ask about all of the folder at the second open | A folder of simulation caches has thousands, of which a frame reads two or three |
| From the fourth wait on, add the next 16 to 64 large files to the same call | No further call, and no new state but a count for each folder |

## What it gains

`bench/table/frame.cc`, with textures of 2 MiB, opened 539 of 600 on one processor, at a round trip of 5 ms. These are single runs at a load of 100 to 300, so trust the counts.

| The first frame | Before | After |
| --- | --- | --- |
| The processor's calls | 2,450 | 1,964 |
| An open, ms: p10; p50; p90 | 5.6; 6.4; 9.1 | 0.4; 1.8; 6.4 |
| Its threads' time in opening | 16% | 6% |
| The frame, s | 2.35 | 2.6 |

The frame's own time was lost in the noise. Later frames were the same before and after, with opens of 0.3 to 0.6 ms at p50.

## Why it was taken out

It is [a patch](opening-textures.patch) now. No frame was shown to end sooner by it, and in [its one run at full size](crowded-saves.md#on-separate-machines) a texture's open took 190 ms, and no frame ended.
Those machines were starved, so that proves nothing against it. But it asks the name leaders for verdicts that may not be needed, just when they are busiest. It needs a run beside its absence on the same machines.
