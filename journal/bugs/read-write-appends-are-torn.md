# Lines that were appended with `a+` were cut in two on a shared log

**Found by** the independent check of the mount, and again by the independent check of its fixes.

**Symptom.** About 1% of lines had another machine's line in their middle. After the first fix they still had, while another
process unlocked a file or called `fsync`. And a log whose bursts ended with a page stayed unseen for 5 s or more.

**Cause.** Such a descriptor can be mapped, so it writes through Linux's pages. Linux splits a write at the end of its
first page, and a save came between the halves.

**Fix.** An append that ends exactly there keeps the inode's turn, and hands it to the next write. So every save waits, in
the order in which it came. The turn is given up once the writer sleeps or makes another call, and after 0.9 s at most. A
writer that gets no processor time for that long within one `write` can still be torn, and so can an append of 1 MiB or more.

**Cost.** If a line happens to end with a page and its writer then computes, other changes to the log wait up to 0.9 s.

**Test.** `tests/system/test_mount_saves.py`.

**Wrong guesses.** At first only a log's own saves waited, by polling. The other ways to save were forgotten, and polling missed
the short gaps within a burst.
