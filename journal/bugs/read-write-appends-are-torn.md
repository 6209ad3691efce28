# Lines that were appended with `a+` were cut in two on a shared log

**Found by** the independent check of the mount.

**Symptom.** About 1% of lines had another machine's line in their middle.

**Cause.** Such a descriptor can be mapped, so it writes through Linux's pages. Linux splits a write at the end of its
first page, and a save came between the halves.

**Fix.** A log's save waits for the next write after an append that ends exactly there. It waits at most 0.9 s, so a
writer that stalls for longer within one `write` can still be torn.

**Cost.** That wait, when a line happens to end with a page.

**Test.** `tests/system/test_mount_saves.py`.
