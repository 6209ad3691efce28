# A remover that is interrupted leaves a linked directory empty

**Found by** reading the project's own records.

**Symptom.** After Ctrl-C in `rm -r LINK`, or `find LINK -exec rm`, the names were only in the history, and expired.

**Cause.** The mount let the removals pass, and restored them only when the same process came to the link itself.

**Fix.** [The first removal is refused](../removing-links.md), and the repair is deleted.

**Cost.** `find LINK -name X -delete` must be run from inside the link.

**Test.** `tests/system/test_mount_links.py`.
