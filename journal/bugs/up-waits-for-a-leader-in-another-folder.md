# `wick up` fails on a sound cluster if a server in another folder leads a group

**Found by** the independent check of the fix to `wick status`.

**Symptom.** `wick up` waited out its timeout and exited with 1, although every group had a leader.

**Cause.** It counted leaders only among the folder's own servers.

**Fix.** If a group has a member from elsewhere, it surveys the cluster as `wick status` does.

**Cost.** None.

**Test.** `test_it_is_listed_with_the_groups_that_it_leads` in tests/system/test_status.py.
