# Tasks that updated a declared output under a lock file lost each other's updates

**Found by** the independent check of the mount.

**Symptom.** Tasks took a lock with `O_EXCL` or `mkdir`, read a declared output, rewrote it and let go. All succeeded, and only the last
one's update stood.

**Cause.** An output appears when its task ends, long after the lock has gone. So each holder read the same old version, and a draft that
replaces its name had no condition. The condition for `flock` was also dropped if the task had come to claim the output's folder.

**Fix.** An output that was read, or moved aside, replaces only the file that was read. That needs no knowledge of the lock. Appends do
need it, since they are merged. For those, any name that the task made
exclusively and gave up after changing the output counts as a lock file. The conditions are checked before the commit too, which covers a
claimed folder.

Lines that a task appends after finding no output are still merged, as are those of a task that did not read it. None is lost.

The lock's next holder may be [a program that has not declared the file](output-appears-under-anothers-lock-file.md).
An output that is missing or empty has [its own fix](new-output-ignores-a-lock-file.md).

**Cost.** One lookup for each such output. A task that only reads before it overwrites fails if another's save came in between.

**Test.** `tests/system/test_output_races.py`.

**Wrong guesses.** Binding every output to what a lookup found would fail two tasks that only write one new file, which release 0.1.0 allowed.
Counting every exclusive name that is renamed would do the same to `mkstemp`, so one that becomes the output counts only if it is called a lock.
