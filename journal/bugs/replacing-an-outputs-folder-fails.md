# `rm -rf out; mv tmp out` failed a good job

**Found by** the independent check of the mount.

**Symptom.** It gave "Directory not empty" whenever a declared output in that directory existed.

**Cause.** The output's hidden removal lost its path when its directory was removed.

**Fix.** The place of each hidden directory is kept.

**Cost.** None.

**Test.** `tests/system/test_mount_saves.py`.
