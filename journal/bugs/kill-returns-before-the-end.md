# `kill` returns before the end

**Found by** the outside check of release 0.1.0.

**Symptom.** A killed process could overwrite a file that was saved after `kill` had returned. With only `w` on a job,
`kill` did not wait, and `signal` was denied. Destroying a process left its segments grown.

**Cause.** Nothing waited for a spawned process, which has no fence. Waiting for a job and listing its processes needed
`r`. A destroyed process was dropped before it had tidied up.

**Fix.** `kill` and `destroy` wait until the process has ended and every change that it sent has been answered, and say
"outcome unknown" if one has not. `AwaitEnd` and `ListRunning` give a holder of `w` what it needs, and nothing else.

**Cost.** Killing a process that ignores SIGTERM takes its grace period.

**Test.** tests/run/control_test.cc, and tests/system/test_process_ends.py.
