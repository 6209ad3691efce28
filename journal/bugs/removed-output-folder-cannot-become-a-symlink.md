# A job cannot put a symlink where it has removed its outputs' folder

**Found by** the independent check of the mount.

**Symptom.** With `--output out/f`, `rm -rf out; ln -s v2 out` says that the file exists, and the job fails.

**Cause.** The folder is only hidden until the task succeeds.

**Not fixed.** Removing the folder at that point would lose the old outputs if the task then failed. The removal and the
symlink would have to be part of the outputs' step, which can only name files. The job fails and says so, which is the safer.

**Cost.** None.

**Test.** `tests/system/test_moved_outputs.py`, as an expected failure.
