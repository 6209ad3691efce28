# A lock's holder got `ESTALE` through a write-only or a third descriptor

**Found by** the independent check of the mount, and by random calls through up to three descriptors.

**Symptom.** With descriptors from several versions of one locked file, the unlock failed and a part of the turn went only into the history. A size could be old, and a reader missed a `truncate` by path.

**Cause.** [The earlier fix](holder-misses-its-own-writes.md) left out three kinds of inode, which so stayed on an old version.

| Left out | Fix |
| --- | --- |
| One whose writers only write | It follows the draft too |
| One that followed a draft which has been saved since, as a third does | It is compared by the version that it shows |
| Any, for a `truncate` by path, which had saved its draft already | They are told before that save |

An open that was sent back for another inode also left its handle on record for good, so a holder missed its child's rewrite. That handle is removed now.

**Still open** if another process has the reader's inode open, as the next worker may. Following the draft would change the bytes under a program that takes no lock, and may have mapped them.
Allowing it for handles that have locked before would still lose an update in the first turn. A reader's inode that follows a log's appends does not follow its rewrite. And a merged log that is open three times can show an old size.

**Cost.** A turn in Linux for each change, now also beside a shell's `9>> file` from before another machine's save, and under `flock f prog` if `prog` rewrites `f`.
The independent check of this fix timed 3,000 such writes at 3.4 s instead of 0.3, with a load of 100 to 195 on 32 cores. Skipping the turn while nobody has read the follower might save that, and was not tried.
Opening the locked descriptor again for writing, by `/dev/fd`, now gives `ESTALE` after a child's rewrite too.

**Test.** `tests/system/test_mount_two_descriptors.py`, where most of the open cases are expected to fail.
