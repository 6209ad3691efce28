# What the work on frames and launches did to short jobs

## The question

[Parts of chunks](parts-of-chunks.md), [the pool's cache](pool-cache.md), [larger packets](packet-sizes.md), [mirrors](busy-folders.md) and
[fewer round trips](short-jobs-round-trips.md) were each steered by counts, on small clusters. Did they shorten the studio's short jobs at the peak?

## The measurement

`wick bench studio --duration 20s` ran on 1,012 nodes on a quiet 32-core virtual machine. Commits `646a6de` and `5791cf9` took turns, after a warm-up each. No job or call failed.

| Overhead in ms, p50 / p99 | Before | After |
| --- | --- | --- |
| All jobs | 79 / 203, 76 / 203, 73 / 187 | 90 / 218, 79 / 189, 78 / 195 |
| Cold processors | 84 / 213, 78 / 204, 80 / 187 | 98 / 224, 91 / 193, 90 / 199 |
| Warm processors | 69 / 168, 72 / 181, 66 / 169 | 75 / 185, 70 / 172, 66 / 146 |
| `query` | 43 / 64, 45 / 67, 43 / 60 | 64 / 203, 60 / 176, 59 / 160 |
| The control | 10 / 42, 10 / 41, 10 / 39 | 11 / 47, 9 / 50, 10 / 45 |

They did not. The p99 is unchanged, cold jobs are about 12 ms slower, and `query` has nearly three times its tail. We had guessed that about six saved round trips would show.

## Likely causes

These were guesses. [Traces](peak-traces.md) bore out the second. The first was wrong: the rule that fetches such a file whole missed files that are open for writing.

- `query` reads 60 scattered rows. Its database used to come whole after a few misses. A miss is now priced at 24 KiB, which suits a busy pool's textures, so it pays a round trip for many more pages.
- A cold read of a file over 256 KiB now goes to a peer, which costs one more round trip, or about three with a new channel.
- Four of the saved round trips are in starting the `wick run` command. The mix seals nothing.
