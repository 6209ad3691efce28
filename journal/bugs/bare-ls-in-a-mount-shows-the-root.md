# In a mount, `ls` and `du` with no target showed the root

**Found by** the independent check of the operator's tools.

**Symptom.** In a folder of a mount, `wick ls` listed the names of `/`, while `wick rm NAME` acted on the present folder's.

**Cause.** Their default target stayed `/` when relative targets began to go from the present folder.

**Fix.** The default is `.`, which outside a mount is still the root. `fsck` still checks everything by default.

**Cost.** In a mount of another login or cluster they now need a target.

**Test.** `test_ls_and_du_show_the_folder_that_relative_targets_start_from` in `test_relative_targets.py`.
