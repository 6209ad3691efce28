# `wick user remove` does not revoke a root that has been moved

**Found by** the independent check of the operator's tools.

**Symptom.** After `wick mv /users/ann /archive/ann`, removing ann leaves others' links to her root working. If another
directory has been put at `/users/ann`, that one is revoked instead. She herself can use nothing.

**Cause.** The root is found by its path, since an account does not record it.

**Fix.** The account records its root, and the servers revoke that by its number once the account has gone. An older account adopts what
`/users/NAME` is at the upgrade. So a user can no longer hide their root by revoking it themselves, either.

**Cost.** A key for each user, and version 2 of the locate group's format.

**Test.** `test_a_root_that_was_moved_is_revoked_too` in `tests/system/test_users.py`, and the test of an old account in `removal_test.cc`.
