# Renaming a file published another program's unfinished edit

**Found by** reading, in the independent check of the mount's fixes.

**Symptom.** `mv take best` showed half an edit to other machines, for good if the editor was then killed.

**Cause.** An edited draft was always saved before it replaced a file, so that its older version did not.

**Fix.** That is done only if the writer or its child renames it, or the writer has closed it. Otherwise the saved version
moves, and the edit follows it. Leaving the move to the edit's close was rejected, since the saved file would have no name
for as long as the editor ran.

**Cost.** None.

**Test.** `tests/system/test_mount_saves.py`.
