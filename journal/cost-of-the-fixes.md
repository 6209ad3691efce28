# What the fixes cost the main job

    bench/studio/run.py peak --seed 1 --seconds 15

Commits `29048b5` and `87b63d2` ran in turn on one new 32-core AMD EPYC virtual machine, with 1,012 nodes. No job or call
failed in any run. The first pair ran on memory that had not been touched yet.

| Job overhead in milliseconds | Before, p50 | Before, p99 | After, p50 | After, p99 |
| --- | --- | --- | --- | --- |
| First pair | 82.8 | 292 | 82.3 | 264 |
| Second | 61.2 | 158 | 70.0 | 183 |
| Third | 63.6 | 185 | 68.0 | 182 |
| Fourth | 68.1 | 207 | 67.9 | 184 |

The median rose by about 4 ms, and the p99 stayed within the earlier range. The fixes were measured only together, so the causes
below are likely but not confirmed.

- The step `queue` rose from 6.3–7.5 to 9.3–9.8 ms. `wick run` now waits for its result to be committed.
- The step `start` rose from 0 to 0.9 ms. A job's directory is now checked before it starts.
- The kind `make` rose from 98–114 to 115–116 ms, and `link` from 100–111 to 116–126. A job now commits a file before it removes or
  replaces it.

Large builds, which remove many temporary files, and large transfers were not measured again.

## The fixes after `1d645ad`

Commits `1d645ad` and `81cdf6d` ran in turn in the same way, on another such machine. No job or call failed.

| Job overhead in milliseconds | Before, p50 | Before, p99 | After, p50 | After, p99 |
| --- | --- | --- | --- | --- |
| First pair, whose first run was the machine's first | 90.3 | 289 | 67.1 | 166 |
| Second | 68.9 | 174 | 67.8 | 175 |
| Third | 64.7 | 167 | 72.6 | 185 |

The ranges overlap, so three pairs show no cost, though the third pair was 8 ms worse at the median. The machine spent about 1% more
CPU time. Jobs that overwrite a declared output take one or two more commits, and that was not measured by itself.

Commits `1d645ad` and `ee9bfde` then ran in turn on a third machine. No job or call failed.

| Job overhead in milliseconds | Before, p50 | Before, p99 | After, p50 | After, p99 |
| --- | --- | --- | --- | --- |
| First pair, whose first run was the machine's first | 92.7 | 307 | 69.6 | 187 |
| Second | 72.7 | 206 | 66.9 | 179 |
| Third | 78.2 | 229 | 64.0 | 177 |

These show no cost either. They do not show a gain, since `1d645ad` was as fast on the machine before, and its third run waited four times
as long for the host's processors.

## The fixes after `75b73b0`

Commits `75b73b0` and `8155d12` ran in turn on a fourth machine. No job or call failed.

| Job overhead in milliseconds | Before, p50 | Before, p99 | After, p50 | After, p99 |
| --- | --- | --- | --- | --- |
| First pair, whose first run was the machine's first | 88.4 | 311 | 64.8 | 199 |
| Second | 65.0 | 169 | 66.5 | 188 |
| Third, in which both runs waited for the host's processors | 77.0 | 203 | 70.3 | 234 |

The medians show no cost. The p99 was 19 and 31 ms worse in the two pairs that can be compared, and the median of the kind `toolchain` rose
from 113 to 139 and 143 ms. Those jobs are mostly on cold processors, and three pairs cannot tell that from chance. No cause was looked for.
