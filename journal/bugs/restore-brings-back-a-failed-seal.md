# `restore -r` brought back the unfinished copy of a failed seal

**Found by** the independent check of the operator's tools.

**Symptom.** After a seal had failed, `restore -r` above it made `.sealing-XXXX` appear, with a part of the tree.

**Cause.** The copy is removed as any tree is, so it stays in the history.

**Fix.** The walk skips a removed directory with exactly such a name. That also covers one that was removed by hand after
a crash, which forgetting it at the failure would not.

**Cost.** None.

**Test.** `test_restoring_a_tree_skips_the_copy_of_a_failed_seal` in `tests/system/test_names.py`.
