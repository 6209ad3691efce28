# `rm` and `mv` missed a shared log, and reads of one went backwards

**Found by** the independent check of the mount.

**Symptom.** Both succeeded and left the name in place. `cat` showed another machine's line, and then did not.

**Cause.** A draft whose lines had been merged into another version still stood for the name, as one that had never been
saved.

**Fix.** Such a draft never stands for its name. A lookup saves an outdated log's lines and gives the servers' version.

**Cost.** Looking up an open log with unsaved lines asks the name cache, and costs a commit if the log is shared. So
does a change of turn between two programs that opened it at different versions.

**Test.** `tests/system/test_mount_one_draft.py`.
