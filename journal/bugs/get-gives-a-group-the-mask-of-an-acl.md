# `wick get` gives a file's group what its ACL gave to one user

**Found by** the independent check of [the fix that keeps the mode](get-of-a-capability-exposes-a-private-file.md).

**Symptom.** A private file that was shared with one user became mode 660 when it was replaced from a capability.

**Cause.** With an ACL, the group's bits of the mode are its mask.

**Fix.** The ACL is copied. If that fails, the group gets no rights.

**Cost.** None.

**Test.** `test_its_group_does_not_get_what_an_acl_gave_to_one_user` in tests/system/test_walks.py.

**Wrong guesses.** The first fix cleared the group's bits whenever there was an ACL. Its check showed that this locked a
team out of a shared folder's file.
The second left a file that had no ACL with its folder's default one, which is now removed.
