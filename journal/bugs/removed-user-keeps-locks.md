# A removed user kept locks on shared files

**Found by** the independent check of the operator's tools and clients.

**Symptom.** Another user waited for ever for a lock that the removed user's mount still said it held.

**Cause.** A claim was revoked only if its holder was silent.

**Fix.** A claim records its holder's account, and a removed account's answer is not asked for.

**Cost.** One field in each stored claim.

**Test.** `test_a_removed_user_keeps_no_lock` in `tests/system/test_mount_lock_files.py`.
