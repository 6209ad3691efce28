# `get` through a symlink lost the file's mode or owner

**Found by** the independent check of the fix for `get` through a symlink.

**Symptom.** Fetching a capability made a private file readable by all. Root took over another user's file, and a file
that was a mount point gave `EBUSY`.

**Cause.** That fix replaced the file behind the link, whatever a new file would lose.

**Fix.** In those cases `get` writes in place again, as `cp` does.

**Cost.** Ctrl-C then leaves a part of the file.

**Test.** `tests/system/test_walks.py`.
