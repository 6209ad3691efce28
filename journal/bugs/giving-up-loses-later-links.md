# After giving up on servers, files are reclaimed while they have a name

**Found by** the outside check of release 0.1.0.

**Symptom.** Some groups went back in time and others did not. Links that were made between them afterwards were not
counted, so the file was erased once its first name had left history.

**Cause.** A file's group ignores a debt whose log index is not above the last that the debtor paid. The debtor's log
had gone back.

**Fix.** A debt's index includes the numbers that its group [has skipped](giving-up-reuses-object-numbers.md).

Earlier links were miscounted too. The file's group may forget a link, a removed name may come back, and a renamed one may end up in
two groups with one reference between them. Now each group reports its skips when debts are called in, and a change in their total
makes every older file *doubted*. Before a doubted file is reclaimed, all groups are searched for entries that name it, and the
references of those that are found are added. So `wick fsck` no longer reports a doubted file's count.

**Why it is safe.** The search can only spare a file. A leader applies its skip before it answers a call for debts, so no group that has
gone back is missed. All groups note renames of the wanted files before any is read, prepared steps are read before live entries and
those before history, and a change of leader fails the search. So an entry that exists throughout is found. A link that is made
meanwhile restarts the file's grace, as before.

Having every group declare its links again was passed over. It cannot part two entries that share a reference without rewriting both.

A link could also outlive a file whose record was given up. The record is now [brought back](giving-up-splits-renames.md).

**Cost.** After `--give-up-on`, reclaiming older files reads the whole name space, once or twice for up to 16,384 files.

**Test.** `Seeds/GoingBack` in `tests/directory`, which is random, and `tests/system/test_salvage.py`.
Its test of earlier links reads each one after the file's first name has been forgotten and its grace has passed.
