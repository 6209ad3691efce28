# What the rules of 0.3.0 cost the main job

The question was whether third copies, witnesses, claims on folders, turns and the deletion of shared pages had slowed the studio. Commit `0489c36` was run
in turns with 0.2.0 (`632b966`), on a 32-core machine that ran nothing else: `wick bench studio --duration 20s` on 1,012 nodes. No job or call failed.

| Run, in order | Overhead p50 | p99 | Warm jobs' p50 | Warm `toolchain`, p50 | The control's p99 | Core-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 98.4 | 334 | 84.4 | 80.5 | 117 | 821 |
| New | 74.6 | 192 | 68.7 | 108 | 47 | 797 |
| 0.2.0 | 68.4 | 193 | 59.8 | 63.3 | 51 | 760 |
| New | 75.5 | 199 | 66.8 | 105 | 41 | 812 |
| 0.2.0 | 65.8 | 187 | 54.7 | 65.0 | 39 | 756 |
| New | 99.9 | 282 | 90.8 | 122 | 77 | 847 |

Times are in milliseconds. In the four runs with a quiet control, the median rose by about 8 ms and the work by 6%, and the p99 hardly moved. The clearest cost is a warm
compiler that is kept in the name space, at 42 ms more. That is probably [the shared pages](profiles-and-shared-pages.md), but the changes were not measured one by one.

The other cost is code. `src/mount` was meant to shrink from 16,900 lines, and has 18,500. The rules deleted their guesses, but claims on brackets, turns,
late replies and the repair of links are larger than what they replaced.

**Three regressions that the simulated tests caught.** Each developer had run the tests of their own area.

| Change | What it broke | Fix |
| --- | --- | --- |
| A task checked its directory through the name cache, to recall no claim | A foreground job took 6.3 round trips instead of 4 | A verdict, which recalls nothing either |
| Scattered writes became patches, so an edit no longer read its base | A fuzzed reply with an impossible size reached an allocation | The upload checks the base |
| A witness's call and the list for `du --history` both took service number 71 | History counted as empty | Another number |

Two tests of reads and one of drafts also changed their verdict with the random stream, which terms now draw from. One of them, in which all servers move, had
[a real cause](bugs/server-without-peers-is-late-when-all-move.md).
