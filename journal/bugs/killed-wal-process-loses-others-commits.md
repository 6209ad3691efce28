# Killing one process of a SQLite WAL database lost the others' commits

**Found by** the independent check of the mount.

**Symptom.** After SIGTERM to one process, another on the same mount committed rows without error, and they were gone. Under load the
database became corrupt.

**Cause.** The death made the shared drafts of `NAME-wal` and `NAME-shm` unfinished. The survivors wrote on into those, and newcomers got
the last saved versions. An unlock looked only at whether the locked file was spoiled.

**Fix.** When a process locks a file that is written through a mapping, no death spoils the drafts that it shares with another opener, or
the three files of its database. Such programs recover by themselves, as on a local disk. An unlock also fails if any file that its holder
has open and has written is spoiled.

**Cost.** Such a file is published as its last writer left it.

**Test.** `tests/system/test_mount_locks.py`.

**Wrong guesses.** Sparing every file with a second writer would publish half a commit of the default journal without that journal.
