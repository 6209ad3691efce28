# A user hides from removal

**Found by** the outside check of release 0.1.0.

**Symptom.** A user who destroyed their own run pass was missing from `wick user list`, could not be removed, and went
on saving.

**Cause.** An account counted as a user's only while it had a run pass.

**Fix.** It is known by its name, which also finds those who hid under 0.1.0.

**Cost.** None.

**Test.** `test_a_user_who_destroyed_their_passes_is_still_listed_and_removed` in tests/system/test_users.py.
