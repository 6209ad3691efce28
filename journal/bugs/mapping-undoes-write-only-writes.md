# A mapping undid other writes, and followers read zeros

**Found by** the independent check of the mount.

**Symptom.** Writes through a write-only descriptor were saved as the old bytes. A reader of a growing file got NUL
bytes.

**Cause.** Such writes bypassed Linux's pages, which were dropped only afterwards. Linux wrote a dirty page back
meanwhile, or learnt the new size first.

**Fix.** Only appends bypass the pages, and their new size is withheld until the old last page has gone. A descriptor
whose `O_APPEND` is cleared with `fcntl` still bypasses them.

**Cost.** Other writes are copied into Linux's cache, and may be split at a page's end. This was not measured.

**Test.** `tests/system/test_mount_one_draft.py`. With `O_APPEND` cleared, a mapping still undoes some writes, and
`test_a_mapping_undoes_no_write_of_a_former_appender` in `tests/system/test_mount_known_issues.py` is expected to fail.
