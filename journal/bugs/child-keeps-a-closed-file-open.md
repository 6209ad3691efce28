# A file that only a child kept open undid other machines' later changes

**Found by** the independent check of the mount's fixes, as a lead.

**Symptom.** A program wrote a file with `>` and closed it, while a child kept the descriptor. Another machine then appended to the
name, rewrote it or renamed a file onto it, and was told that it had. When the child ended, the earlier version replaced that. After an
edit in place, the first mount went on showing the draft, even once the name had been moved or removed.

**Cause.** Only edits were named before another's change. And a draft answered for its name until its release, although the servers had
named it and moved on.

**Fix.** Before a change, the servers ask the holder of each pending version whether a writer still has the file open, and name it first if
none has. A lookup or listing that meets a pending draft finds out whether the servers have dealt with it.

**Cost.** One more recall for such a change, and one call for each such lookup, which now waits in an outage. An isolated job's file is still
named only at its release, since nobody can know of its close.

**Test.** `tests/system/test_mount_saves.py`.

**Wrong guesses.** Letting every pending version go first would publish half of `{ a; b; } > file` when another machine renames it.
