# `user add --login` replaced any file

**Found by** the independent check of the operator's tools.

**Symptom.** Naming Ann's login file when adding Bob destroyed it without a word.

**Cause.** Only an administrator's login was protected.

**Fix.** The file must be missing, empty, or an earlier login for the same user's root.

**Cost.** None.

**Test.** `test_a_new_login_replaces_only_that_users_old_one` in `test_users.py`.
