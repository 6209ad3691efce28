# `restore --at` emptied a folder that had been hoisted in two steps

**Found by** an outside test of the fix for a folder hoisted in one step.

**Symptom.** After `mv shot old; mv old/pkg pkg; mv pkg/v1 shot`, a restore of `shot` removed all of `v1`'s files. Only the undo snapshot and the history had them.

**Cause.** The restore refused only if it saw the directory to fill in the past tree. It cannot read a folder that has left the tree, or whose name has been forgotten.

**Fix.** If the directory to fill is not the past top, had names at that time, and any part of the past tree is unknown, the restore refuses before it changes anything.
One that was empty or missing then holds only what has come since, and what came by an unexplained move was spared already.

**Cost.** The record of a move does not tell a file from a folder, so a file that has left the old tree also brings the refusal. `--to` still works.

**Test.** `ARestoreDoesNotEmptyAFolderWhoseParentLeftTheTreeFirst` and the case after it, in `tests/directory/remaking_test.cc`.
