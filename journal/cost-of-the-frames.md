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

## After the causes were traced

[The traces](peak-traces.md) showed that the first guess above was wrong, and the second right. Commits `ed28e76` and `04453c3` then took turns in the same way.

| Each run | Before | After |
| --- | --- | --- |
| All jobs, p50 / p99 in ms | 87 / 223, 80 / 189, 76 / 185 | 59 / 168, 62 / 171, 62 / 165 |
| `query` | 63 / 173, 54 / 180, 60 / 148 | 36 / 51, 37 / 53, 39 / 58 |
| The control | 11 / 46, 10 / 39, 9 / 38 | 8 / 37, 9 / 35, 9 / 43 |
| Cold jobs, of 667 | 365, 366, 369 | 175, 176, 176 |
| Heavy frames, p50 / p99 in s | 3.9 / 9.0, 4.4 / 8.0, 4.1 / 9.3 | 2.9 / 5.8, 2.8 / 9.8, 2.9 / 7.3 |
| Their core-seconds for each GB | 16.7, 16.7, 17.0 | 13.4, 14.3, 13.7 |

The frames' p99 has no established gain. The short jobs' tail is now the first job of a kind, at about 230 ms, and a cold `toolchain`. One round trip of
the gain needs `Names::lookup_to_read`, which the benchmark's reader and Python now use.

On a desk, `ed28e76` and `178da05` took three turns each at `bench/desk/run.py --work files copiers edits --rounds 1`.

| Ms for each file | Before | After |
| --- | --- | --- |
| `tar x`; `cp -r`; `rm -r` | 5.1 to 6.1; 4.4 to 4.7; 3.6 to 3.9 | 5.7 to 6.2; 4.4 to 5.4; 3.6 to 4.6 |
| `unzip`; `rsync`; `git commit` | 14 to 16; 21 to 22; 31 to 35 | 9 to 10; 16 to 19; 22 to 25 |

The first row was about 15% slower in two pairs of three. No cause has been sought.
