# Tests that failed once: what was tried

All runs were on one 32-core virtual machine with Linux 7.3, beside builds and other tests.

## Older failures

| The failure | What was tried | Where it stands |
| --- | --- | --- |
| `test_mount_writers`, put down to a lapsed claim | 6 runs at a load average of about 120 | All passed. No cause is known |
| A job's killed processes waited 25 s in `write` and `fstat` | 6 runs of `test_job_names` at that load | All passed. [A rename that waited for itself](bugs/second-rename-waits-for-itself.md) has been mended since, but is not shown to be the same |
| Two tests of kept names, on an emulated Linux 6.1 | Nothing | [Their code](kept-names.md) has been deleted |
| `test_exported_links`, on that kernel | 6 runs at that load, on Linux 7.3 only | All passed. No cause is known |
| `system.promises` failed and printed no breach | The runs below | The summary now prints a breach's outcome and message first. No cause is known |
| After all the servers had moved, a job took 7 and 9 s to reach them | The runs below | It did not come again, so it was not traced. The slowest move that was looked at took 2.6 s |

## `system.promises` on the way to 0.6.0

| Conditions | Result |
| --- | --- |
| About 3 cores' share, at a load of 150 | 5 calls used up their 8 s. One was a snapshot. Four removed a user |
| Beside builds | Passed, in 785 s |
| In the whole suite, at a load of about 100 | Passed, in 825 s |
| In the whole suite again, at about 90 | Passed |
| Three at once, at about 80 | All failed, only for removals of users that used up their 8 s. [The cause](bugs/endings-waited-for-each-others-leases.md) has been mended since |

## New ones

- `test_mount_behind`'s frozen job timed out once at a load of 150, and in none of 40 more runs. 150 more freezes on 2 cores, beside 6 busy loops, all went well too.
  `wick fault pause` does return before a starved node has stopped, as it did in 2 of 12 such tries, but the test passed in those. No cause is known.
- `test_backup_faults`' restore that is killed again and again failed once in the sanitized build, after 24 s, and its message was not kept. [A race that was found next](bugs/two-tests-needed-a-quick-machine.md)
  is not shown to be the same. Since that was mended, 18 whole runs and 50 of its first two stages have passed.
- `CutProcessors.SoIsOneThatMustMoveForWantOfABypass` passes with its own seed, but fails with 1 of 12 others, in which a call is under way when the old instance is killed. Older code was not tried with that seed.

## The newest tests, repeated in the sanitized build

They ran about seven at a time on 8 cores, at load averages of 30 to 180.

| Tests | Runs | Failures |
| --- | --- | --- |
| 32 files that are new or changed since 0.5.0, three or four times each | 101 | 4, of [two tests that needed a quick machine](bugs/two-tests-needed-a-quick-machine.md) |
| The close in an outage, once mended | 15 | None |
| The files and cases that were added or changed later, 7 to 20 times each | 160 | None |

Nine more runs failed when the machine's own disk filled up, and each said so. `UnderALock`, which the sanitized build skips, passed 10 times in the plain one.

Only two C++ tests draw fresh seeds, through RapidCheck: `LockRanges.AgreeWithAModeForEachByte` and `Frames.NoFrameIsMissedRepeatedOrInvented`. Each passed 300,000 cases, where a run tries 100.
