# Versions and locks of a lost history count after a recovery

**Found by** the outside check of release 0.3.0.

**Symptom.** After servers were recovered from a backup, 24 of 24 names got the very version that a lost change had had, so a conditional save overwrote
a colleague's. It needed a leader whose clock had once been ahead. And a mount that slept through the recovery changed files under a lock that another
machine now held.

**Cause.** Versions were taken to be safe because they follow the clock, but once ahead of it they are a plain counter. A change was refused only for a lock
that was marked as revoked, and a lock whose record is lost is never revoked.

**Fix.** Versions skip as other numbers do. A change names the era in which its locks were last confirmed, and a later era refuses it until they have been
confirmed again. Ending all locks at a recovery would have been simpler, but most recoveries lose nothing.

**Cost.** For up to a day after a recovery, versions in different groups are not in the order of time. Nothing depends on that.

**Test.** `AfterRecovery` in `tests/directory`.

**Beside it.** A server that had been left out waited for ever if a group was now led by a server that had joined since, because it asked only those in its own
roster. It now asks the servers that those tell of too.
