# Root's `wick user add` locked the folder's owner out

**Found by** the independent check of the operator's tools.

**Symptom.** After root had added a user, the owner's `wick user add` failed with "Permission denied".

**Cause.** The command made `logins/` as root. It lacked the check that the other commands which write there have.

**Fix.** Root is refused in another user's folder, unless `--login` names the file.

**Cost.** None.

**Test.** `test_root_starts_no_node_in_another_users_folder` in tests/system/test_folder_upkeep.py.
