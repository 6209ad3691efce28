# `wick user remove` does not revoke a root that has been moved

**Found by** the independent check of the operator's tools.

**Symptom.** After `wick mv /users/ann /archive/ann`, removing ann leaves others' links to her root working. If another
directory has been put at `/users/ann`, that one is revoked instead. She herself can use nothing.

**Cause.** The root is found by its path, since an account does not record it.

**Open.** A fix must store the root in the account, which changes a stored format and would not help the accounts that
exist. So that was not tried. The command now says so if the name is missing.

**Cost.** None.

**Test.** `test_a_root_that_was_moved_is_revoked_too` in `tests/system/test_users.py`, which is expected to fail.
