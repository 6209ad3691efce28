# A failed task corrupted a SQLite database that was its declared output

**Found by** the independent check of the clients.

**Symptom.** The task died within its second transaction. The retry succeeded, and `pragma integrity_check` failed.

**Cause.** The database kept its old bytes, but its journal was published at `fsync`, with pages of the task's private
version. The next opener rolled those into the old one. A `-wal` file did the same.

**Fix.** `NAME-journal` and `NAME-wal` are held back with an output `NAME`, and so is their removal. `NAME-shm` is not, since its
lock keeps other machines out. Holding every file that is synced later was rejected: a dead processor would then take a
task's checkpoints with it. Any other format's side files must be declared.

A journal that was there before the task, and that the task removes, is emptied in the outputs' step and removed afterwards. At
first it was removed just before that step, whose failure then left the old database without it.

**Cost.** One more commit for such a journal.

**Test.** `tests/system/test_mount_saves.py`.
