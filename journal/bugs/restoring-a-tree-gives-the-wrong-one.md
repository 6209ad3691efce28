# `restore -r` succeeded with the wrong tree

**Found by** the independent check of the operator's tools in release 0.3.0.

**Symptom.** With status 0 it brought back an empty newcomer in place of a full folder, missed a folder behind a repointed
symlink or one that a rename had replaced, published a failed task's half file, and undid the `chmod` of a file that once had
a hard link.

**Cause.** It looked only at each name's latest version, with exceptions added case by case, and had other rules for TARGET
itself.

**Fix.** One rule for every name: see journal/restoring-trees.md.

**Cost.** Status 1 in more cases, and a line for each removed file whose name is in use. Hard links and directories that are
left behind stay in memory until the walk ends.

**Test.** `tests/directory/restoring_test.cc`.
