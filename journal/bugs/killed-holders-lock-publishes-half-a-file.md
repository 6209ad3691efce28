# A killed writer's `fcntl` lock published its other files

**Found by** the independent check of an artist's use of the mount.

**Symptom.** A program was killed in a SQLite transaction, or under any `fcntl` lock. Its half-written output replaced the good version.

**Cause.** Linux closes a dying process's descriptors in turn. The lock file's close came first, and published the holder's files before their own closes could show the death.

**Fix.** A lock that ends with a close passes over each unclosed file that has a holder among its writers who is being killed.

**Cost.** A look in `/proc` for each such file. A job in which SQLite is killed while it has an unsynced journal fails, as with any killed writer.

**Test.** `test_a_killed_holders_lock_publishes_only_what_it_has_closed` in `tests/system/test_mount_ended_writers.py`.
