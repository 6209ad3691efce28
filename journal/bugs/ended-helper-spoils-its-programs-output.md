# A program lost its output by ending a helper that had printed

**Found by** the independent check of an artist's use of the mount.

**Symptom.** `python3 bake.py > out` gave status 0 and left the old `out` in 3 runs of 6, if the workers of its `Pool` printed. A script that ended its ticker did so every time.

**Cause.** The death of any process that had written was final. Leaving a `Pool` sends its workers SIGTERM.

**Fix.** If such a process did not open the file, a later write excuses its SIGTERM. If it is a fork that has started no program, so does its parent's close after the signal was sent.

| Option that lost | Why |
| --- | --- |
| SIGTERM counts only for the opener | `timeout 60 render > frame` would publish half a frame |
| Only a later write excuses it | A parent need not print after its pool has ended, nor wait for its ticker |
| The opener's exit status decides | A shell closes the file long before it exits |

**Cost.** `{ timeout 60 render; echo done; } > frame` now publishes what was written, as a local disk would. Its calls are those of a script that reports a test which timed out.

**Test.** `tests/system/test_mount_ended_writers.py`.
