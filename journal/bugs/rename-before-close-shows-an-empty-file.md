# A rename before the close put an empty file over a good one

**Found by** the independent check of the mount.

**Symptom.** A file from `mktemp` that was renamed while open showed as empty elsewhere, for good if its writer was
killed. A rename between two paths to one name dropped the draft.

**Cause.** The servers moved their outdated version of the temporary name. And a draft was known only by the path
through which it was opened.

**Fix.** A draft that keeps nothing of its saved version moves alone. Any other is published before it replaces a file.
Paths to one directory share their files' inodes.

**Cost.** Renaming an edited file over another waits for its save.

**Test.** `tests/system/test_mount_one_draft.py`.
