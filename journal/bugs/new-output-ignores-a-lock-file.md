# Tasks that found an output missing or empty under a lock file lost each other's updates

**Found by** the independent check of the fixes to declared outputs. The test for the fix showed it for `[ -s out ]` too.

**Symptom.** Each task took a lock with `mkdir` or `O_EXCL`, found the declared output missing or empty, and wrote it. All succeeded, and only
the last one's version stood. With `a+`, all took it for empty.

**Cause.** Only a request for bytes bound a task, and such an output has none. Counting lookups had
[failed frames with scratch folders](scratch-folder-counts-as-a-lock.md), since a plain create makes a lookup too.

**Fix.** Lookups count under a lock file that is called a lock. The one that a write-only open or a rename makes itself is taken off, as are
those of `cp`, `mv` and `rm`. So that every look reaches the mount, Linux does not cache a missing or empty output, and a task that has taken
such a lock stops using the shared index. An open for reading and writing counts as a look.

**Cost.** A task that declares outputs and takes such a lock, as Git does, asks the mount for every name from then on. One that examines a missing
or empty output under it for no reason, or opens it with `a+` only to append, fails if another's version comes first.

**Test.** `tests/system/test_output_lock_files.py`, and
`test_so_it_does_if_the_output_is_new` in `tests/system/test_output_races.py`.

**Wrong guesses.** Taking off one lookup for each open took off a real look, if the output had bytes by the time of the open. Taking off
the latest lookup, whoever made it, failed pipelines that only append. And a shell's test was taken for `cp`'s if the shell then became `cp`.

**Ended** by [the rule for outputs and locks](../outputs-and-locks.md), which replaced that fix. A name is a lock if another takes it too.
`tests/system/test_output_brackets.py` tries each kind of lock.
