# Accepting old data waits for a server that has been retired

**Found by** the independent check of old disks.

**Symptom.** A fourth server was retired, and the other three were killed at once. Started with `accept-old-data`, they waited for the fourth.

**Cause.** A member saves its commit index only along with the next entry, and the retirement was the roster's last. No group commits during an
acceptance, so the roster on the disks stayed as it was before.

**Fix.** A member of the roster's group saves its commit index when it hears that a server has gone. The leader at least has then committed it,
and the others get the roster from that one.

**Cost.** One write to the log for each departure.

**Test.** `RetiredJustBefore` in `tests/system/test_accepting_old_data.py`.
