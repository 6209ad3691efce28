# Readers were given bytes that no version had

**Found by** the independent check of a workstation's use after release 0.3.0.

**Symptom.** After a write had been refused, every later reader on that mount got its bytes. After two machines had written their own locked ranges,
one of them went on serving the other's range as it had been.

**Cause.** Linux keeps a whole page whose write has failed, and a merge at a close left the old pages for the next lock to drop. Every open told Linux
to keep its pages.

**Fix.** A refused write marks the pages as stale, as a merge does, and an open drops stale pages.

**Cost.** That version is read again at each open, until it is locked.

**Test.** `tests/system/test_mount_stale_pages.py`.
