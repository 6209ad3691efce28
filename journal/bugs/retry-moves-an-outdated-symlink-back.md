# A retry that moved an outdated symlink aside and back succeeded with it

**Found by** the independent check of jobs. 0.3.0 failed such a retry, as it should.

**Symptom.** `mv out bak; if [ -e stamp ]; then mv bak out; ...` succeeded at its retry if `out` was a symlink.

**Cause.** The check for [an output that is moved back](retry-moves-the-old-output-back.md) knew a version by its file's object, and a symlink has none.

**Fix.** A symlink is known by its time and its target, which a rename keeps. One that the task makes at the name counts as writing the output.

**Wrong guess.** Its serial seemed the thing, but a moved output gets a new one. The time alone failed a retry that copied another symlink with `cp -a`, as the independent check of the fix found.

**Cost.** A retry still fails if the symlink that it renames in has the same time and target.

**Open.** The same check showed two cases that the mount cannot tell apart from their opposites, and each has a test that is expected to fail.
A retry passes if it writes any bytes at the name before it moves the old file back. And one fails needlessly if no attempt has made another version, since the first one's move has left a mark. Taking that mark back would need a new change at the servers.

**Test.** `test_and_if_that_is_a_symlink` in `tests/system/test_lost_attempts.py`, and the one after it.
