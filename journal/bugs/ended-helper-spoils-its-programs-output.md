# A program lost its output by ending a helper that had printed

**Found by** the independent check of an artist's use of the mount.

**Symptom.** `python3 bake.py > out` gave status 0 and left the old `out` in 3 runs of 6, if the workers of its `Pool` printed. A script that ended its ticker did so every time.

**Cause.** The death of any process that had written was final. Leaving a `Pool` sends its workers SIGTERM.

**Fix.** SIGTERM for a fork that did not open the file, and has started no program, is excused by a later write or its parent's close. A failing exit of that parent or of the opener takes the excuse back.

| Option that lost | Why |
| --- | --- |
| SIGTERM counts only for the opener | `timeout 60 render > frame` would publish half a frame |
| Only a later write excuses it | A parent need not print after its pool has ended, nor wait for its ticker |
| The opener's exit status decides | A shell closes the file long before it exits |

**A wrong guess** was that a later write could excuse any program. The independent check of the fix then had half a frame published by one line from a script's trap, and by the next turn of a loop over `timeout`.

**Still open** for a helper that is a program of its own, whose calls are those of that loop.

**Cost.** A look in `/proc` at a parent's live helpers when it closes the file. And a fork's SIGTERM from outside now publishes half a file if the parent closes that before it fails, as `with` and a shell's
redirection do. At that close nothing tells it from `Pool.terminate()`. The independent check of the tests found this, and it has an expected failure.

**Test.** `tests/system/test_mount_ended_writers.py`.
