# CI in half an hour

**The problem.** A run took 40 to 53 minutes on 32 cores, and most runs failed on some test. Its phases ran in turn, a fresh clone
started the tests by the alphabet, and the first phase to fail hid the rest. No test may be dropped, shortened, retried or remembered.

Everything here was measured at a load of 60 to 250, so the figures are core-seconds. **No whole run has been timed on a quiet machine.**

## Where the time went

| Phase | Core-seconds |
| --- | --- |
| The plain build | 4,700 |
| The sanitized build | 6,900 |
| clang-tidy 19 | 17,100, from a sample |
| 177 of the system tests, sanitized | 15,400 |
| `system.promises`, with one crew | 1,950, in 472 s |

## What each change gains

| Change | By itself |
| --- | --- |
| clang-tidy 22, which skips system headers | The whole tree takes about 3,900 core-seconds. On one sample it was 2.7 times as fast |
| Sanitized programs are linked with `-no-pie` | `wick --version` takes 0.18 core-seconds, where it took 0.33. Twelve system tests took 724 against 1,077 |
| The sanitized build and lint run beside the plain suite, at idle priority | No work is saved, but about 10,800 core-seconds, or nearly 6 minutes of 32 cores, leave the critical path |
| A system test reserves what it uses, mostly one core, of three quarters of the machine | Up to 24 run at once, where 16 did. A sanitized one used 0.63 cores on average, on a starved machine |
| `tests/costs.txt` | The tail is a short test, where it could be one of 5 minutes, such as `system.shared_machines` |
| Simulators run at idle priority | No time. They no longer compete with tests that hold real leases |

**The start of a sanitized program was the surprise.** `system.cut_commands` took 16 s in the plain build and 354 core-seconds in the
sanitized one. g++ gives each of UBSan's checks a record, and AddressSanitizer pads and registers each record as a global. So `wick` had
156 MB of data and 133 MB of relocations, which every command applied before `main`. Without PIE the relocations go. The plain programs
were never PIE. Of what is left, `detect_leaks=0` would save 0.05 s and `report_globals=0` 0.06 s, but each turns a check off.

**Is the overlap safe?** At a load of 100 to 250, much of it compilers at idle priority, 176 of 177 sanitized system tests passed. The other
had been started with SIGINT ignored. Idle priority also works in the other direction: ten linters beside twelve tests did almost nothing
for 8 minutes. So the suites keep a quarter of the cores free, and the second suite does not wait for lint.

## Options that lost

| Option | Numbers | Why not |
| --- | --- | --- |
| A precompiled header with g++ | 8 files, sanitized: 44.9 s against 50.9 | The time is in code generation |
| clang 22 for the sanitized build | 33.8 s, and 25.8 with a precompiled header | The build is off the critical path, its tests have never run that way, and g++ is what ships. Its smaller tables may make programs start faster, so try this next |
| Splitting `system.promises` | | Each fault meets what the earlier ones left, so four short runs are less strict than one long one. It starts first, with the builds beside it |
| Both suites at once | | Tests find their processes by command line, so a test would meet its twin |

## The linter's new checks

Version 22 adds 19 checks to `bugprone-*` and `performance-*`, and the five that object to habits of this code are off. `.clang-tidy` gives the reasons.
Of the old checks, `performance-move-const-arg` mistook one line of the chunk cache, which now has a variable.

**Wrong guesses.** That `system.promises` ran in both builds: the sanitized one skips it. That the sanitizers' cost was in the servers.
