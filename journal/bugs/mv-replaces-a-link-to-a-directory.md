# `wick mv /shot /shared/` replaced the link to a shared directory

**Found by** the independent check of the operator's tools.

**Symptom.** The status was 0, nothing reached the shared directory, and the link was gone. `wick ln FILE /shared` did the same.

**Cause.** The servers replace a link as they would an empty directory.

**Fix.** Both commands look first, and refuse if the linked directory has names, unless the newcomer is such a link too. So does
[`rename` on a mount](mount-rename-replaces-a-link-to-a-directory.md). The C++ calls still replace a link.

**Cost.** A lookup.

**Test.** `test_a_link_to_a_directory_with_names_is_replaced_only_by_another_link` in `tests/system/test_names.py`.
