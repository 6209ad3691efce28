# Forgetting a directory's old name erased it under its later one

**Found by** the independent check of the servers' core.

**Symptom.** A directory was removed, restored, moved and removed again. `forget` of its first name erased it with all
its files, and `restore -r` brought it back under the first name.

**Cause.** Restoring leaves the old home entry in history, and any such entry could end or revive the directory.

**Fix.** A removed directory records the version of the entry that went with it. Only that entry ends it, and only that
name brings it back. For a removal by 0.1.0, the last entry is found by reading the parent's history. The full
entry that a colleague's move leaves behind had the same effect, so `restore -r` leaves such directories alone.

**Cost.** One more read for each directory that is restored. One new field in a removed directory's record.

**Test.** `Removals` in `tests/directory/removals_test.cc`.
