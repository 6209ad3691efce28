# Two tests needed a quick machine

**Found by** repeating the newest tests in the sanitized build, seven at a time on 8 cores. Wick's answers were right in both.

## A close in an outage

`test_mount_writers` checks that an isolated job's close returns while the servers are dead. Both of its first two runs failed, in all three tries.

**Cause.** The close goes behind the job only under a claim. The test learned that the job had written by looking in its directory, which recalls the directory's claim, and an idle name's is kept for 0.5 s.
A search of `/proc` and the start of `wick fault kill` had to fit in that. With a pause of 0.7 s there, all 4 tries missed in the plain build too.

**Fix.** The job stops itself when it has written, and the test sends the signals itself. Nothing recalls the directory's claim, which lasts 2 s. All 24 tries then went behind, with pauses of up to 1.2 s. It asserts the same as before.

A first attempt left out the job's second file. It missed 2 times in 31, probably since nothing then waited for the name's claim to be granted.

## A restore that is killed again and again

`test_backup_faults` runs a restore 3 ms at a time, and looks at its work in between, for up to 240 s. That ran out once.

**Cause.** A sanitized restore uses over a second of processor time before it gets to new work, and got under 2 ms in each step. So a run took 600 to 800 steps, against 70 to 140 in the plain build.

**Fix.** A sanitized step is 12 ms. The limit and the assertions are the same. With 15 ms a run took 75 to 162 steps, and the last was caught 4 steps before it wrote the logins, against 6 in the plain build.

Longer steps in the plain build showed a second race. One step could pass two of the test's goals, so that the next run was killed as it started. Its request for the restore's reservation
was presumably still waiting for the last run's to lapse, and was granted after its death. The run after that said "another such restore is running". A goal that has been passed is now skipped.
