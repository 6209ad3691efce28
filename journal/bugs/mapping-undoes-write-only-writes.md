# A mapping undid other writes, and followers read zeros

**Found by** the independent check of the mount.

**Symptom.** Writes through a write-only descriptor were saved as the old bytes. A reader of a growing file got NUL
bytes.

**Cause.** Such writes bypassed Linux's pages, which were dropped only afterwards. Linux wrote a dirty page back
meanwhile, or learnt the new size first.

**Fix.** No write bypasses the pages. At first appends still did, so that Linux would not split them, and so did a descriptor whose
`O_APPEND` had been cleared with `fcntl`. [Turns](../kernel-turns.md) have made a split harmless.

**Cost.** Writes are copied into Linux's cache, and may be split at a page's end. This was not measured.

**Test.** `tests/system/test_mount_one_draft.py` and `test_mount_write_flags.py`.
