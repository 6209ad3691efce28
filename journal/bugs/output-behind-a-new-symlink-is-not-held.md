# A failed job changed its output behind a symlink that it had made

**Found by** the independent check of the mount.

**Symptom.** With `--output latest/f`, `ln -sfn v2 latest; echo half > latest/f; exit 1` replaced `v2/f`.

**Cause.** Symlinks were followed once, before the start. The mount, which follows an output's path at each change, gave up
at one.

**Fix.** The mount gets the path as it was written too, and follows it with the code that the processor uses.

**Cost.** A few cached lookups for each change to a namesake of an output.

**Test.** `tests/system/test_moved_outputs.py`.
