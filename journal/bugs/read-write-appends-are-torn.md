# Lines that were appended with `a+` were cut in two on a shared log

**Found by** the independent check of the mount, and again by the independent check of its fixes.

**Symptom.** About 1% of lines had another machine's line in their middle. After the first fix they still had, while another
process unlocked a file or called `fsync`. And a log whose bursts ended with a page stayed unseen for 5 s or more.

**Cause.** Such a descriptor can be mapped, so it writes through Linux's pages. Linux splits a write at the end of its
first page, and a save came between the halves.

Appends of 1 MiB or more, and a `writev` of over 256 pieces, are split through any descriptor.

**First fix.** An append that may have been cut keeps the inode's turn, and hands it to the next write of the same call. So every save
waits, in the order in which it came. The turn is given up once the writer sleeps or makes another call, or its count of finished
writes in `/proc` rises. Asynchronous writes are not counted, so a call may keep the turn for a minute at most. Where Linux hides
the count, the limit between two parts is 0.9 s, and a `writev` is not recognised.

**Fix.** A save of appends first takes [a turn in Linux](../kernel-turns.md), which comes only between calls. All those limits have gone.

**Cost.** One turn for each save that the writer itself has not asked for. The first fix read a file in `/proc` for each append of 256 bytes or
more, which took one of 300 bytes from 37 to 55 µs on a busy machine.

**Test.** `tests/system/test_mount_saves.py`, which stalls a call between its parts, and `test_mount_logs.py`.

**Wrong guesses.** At first only a log's own saves waited, by polling. The other ways to save were forgotten, and polling missed
the short gaps within a burst.
