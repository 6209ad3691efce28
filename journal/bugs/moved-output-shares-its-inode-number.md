# An output and its backup had one inode number after the job failed

**Found by** the test of outputs that are reached through a link.

**Symptom.** After `mv frame backup; exit 1`, the retry's `mv` said that the two were the same file.

**Cause.** The backup was published with the output's serial, and the output's old version stayed.

**Fix.** A file that leaves a declared name, where the servers still have an entry, is saved with a new serial.

**Cost.** Its inode number changes with that rename.

**Test.** `tests/system/test_mount_saves.py`.
