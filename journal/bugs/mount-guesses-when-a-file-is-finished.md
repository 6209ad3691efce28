# The mount guessed when a file was finished

**Found by** the outside check of release 0.1.0.

**Symptom.** Empty or partial files replaced good ones, `close` returned before the save, and logs were deleted.

**Cause.** It judged from `/proc` whether a close was the last.

**Fix.** [Five rules](../five-rules.md) replace the guessing.

**Cost.** A close on a workstation takes two commits.

**Test.** `tests/system/test_mount_rules.py` and `tests/system/test_mount_writers.py`.
