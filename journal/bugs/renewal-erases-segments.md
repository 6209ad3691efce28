# `wick user renew` erases the user's segments

**Found by** the independent check of recovery, upgrade and authority in release 0.3.0.

**Symptom.** A second after a renewal, the user's segments were gone. Their spawned processes were not only ended but forgotten, with their logs.

**Cause.** A processor took any pass that was no longer valid for a removal.

**Fix.** It ends that pass's processes, and erases anything only once the locate group says that the account is gone.

**Cost.** One call a second for each replaced pass that has segments on a processor. A new processor beside old servers keeps a removed user's
segments until they are upgraded.

**Test.** `test_segments_stay_until_the_user_is_removed` in `tests/system/test_renewed_logins.py`.
