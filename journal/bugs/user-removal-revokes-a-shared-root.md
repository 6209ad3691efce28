# Removing a user revoked a shared tree

**Found by** the independent check of the operator's tools.

**Symptom.** If `/users/NAME` was a link, `wick user remove` ended other users' logins, and for a link to `/` every
administrator's.

**Cause.** It revoked whatever the name led to.

**Fix.** It revokes only a directory whose home that name is, and that is no other user's root. Closing the account is
what shuts the user out.

**Cost.** None.

**Test.** `test_removing_a_user_spares_a_root_that_is_shared` in tests/system/test_users.py.
