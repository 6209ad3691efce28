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
