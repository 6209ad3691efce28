# A job cannot put a symlink where it has removed its outputs' folder

**Found by** the review of the limits and known issues of release 0.3.0.

**Symptom.** `rm -rf out; ln -s v2 out` said that `out` exists.

**Cause.** The folder was only hidden, and the symlink was made at once.

**Fix.** It is held, as an output is. The folder is removed and the symlink named just before the outputs' step.

**Cost.** If that step is then refused, the outcome is reported as unknown.

**Test.** `tests/system/test_moved_outputs.py`
