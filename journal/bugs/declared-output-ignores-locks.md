# Tasks that updated a declared output under a lock lost updates, or corrupted a database

**Found by** the independent check of the mount.

**Symptom.** A job's declared SQLite database was published in the middle of another machine's transaction, and both succeeded. The
database was corrupt, or lacked rows. Of tasks that read and rewrote one output under `flock`, all succeeded and only the last counted.

**Cause.** An unlock cannot publish a declared output, and the outputs' step took no lock. And a draft that replaces its name had no
condition, although the lock's earlier holder's change had been hidden from its task.

**Fix.** A lock is taken again for the outputs' step if it was on an output, or if an output was read and written under it. An output that
was written under a lock replaces only the version that the task saw then.

Lock files have [their own entry](lock-file-does-not-guard-an-output.md).

**Cost.** Such a task waits for the lock's present holder, and fails after 30 s or if that holder changes the output.

**Test.** `tests/system/test_output_races.py`.

**Wrong guesses.** Keeping the lock until the task ends would stall a database for a whole render. Taking every lock again would fail
good frames whose lock only guards a device. At first only lookups and opens under the lock counted as seeing a version, which missed an
output that is opened first and then locked.
