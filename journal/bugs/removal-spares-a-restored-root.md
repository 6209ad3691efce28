# `wick user remove` spares a root that came from a backup

**Found by** the independent check of recovery, upgrade and authority in release 0.3.0.

**Symptom.** A user's home was removed and imported, and her login renewed. After her removal, links to her root still read and changed her files.

**Cause.** The renewal gave her the new directory, while her account still recorded the old.

**Fix.** A renewal records the root that it hands out. A removal says so if the root on record had been removed, and so could not be revoked.

**Cost.** Such a renewal needs protocol 5.

**Test.** `test_a_root_that_came_from_a_backup_is_revoked_with_its_user` in `tests/system/test_renewed_logins.py`.
