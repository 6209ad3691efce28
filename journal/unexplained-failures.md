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

- `test_mount_behind`'s frozen job timed out once at a load of 150, and in none of 40 more runs. A guess is that `wick fault pause` returns before the process has stopped.
- `CutProcessors.SoIsOneThatMustMoveForWantOfABypass` passes with its own seed, but fails with 1 of 12 others, in which a call is under way when the old instance is killed. Older code was not tried with that seed.
