# A follower that `/proc` does not show can read zeros

**Found by** reading what [an earlier fix](starved-follower-reads-zeros.md) had left.

**Cause.** A log grows once its readers have moved on, and they were sought only among the opener's descendants.

**Fix, in part, and not shown by any test.** A growth also waits for the threads whose reads have asked for the size. A log's reader outside the mount's pid namespace bypasses the pages.

**Still open** for a file that becomes a log after it was opened, and for a sent descriptor whose reads have not had to ask. Bypassing the pages of every file would
leave such a mount with no cache. A search of all of `/proc` would slow each lock.

**Cost.** Such a reader's every read is a request.

**Test.** Three in `tests/system/test_mount_log_order.py`, of which the one for a sent descriptor may fail. The race is narrow, and the other two did not fail in four runs without the fix.
