# A file that became standard error after its first write was no log

**Found by** the independent check of the mount.

**Symptom.** It did not appear while it grew, nor after its writer was killed.

**Cause.** Only a thread's first write looked at its standard error.

**Fix.** The first four do, and then one every 10 ms.

**Cost.** A few more reads of `/proc` for each file.

**Test.** `tests/system/test_mount_saves.py`.
