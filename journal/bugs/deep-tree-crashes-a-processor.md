# A deep tree, or one `mv`, crashed a processor with all its jobs

**Found by** the independent review and the independent check of the mount.

**Symptom.** A job that nested about 5,000 directories ended its node with a segmentation fault, and so did a mount as
it ended.

**Cause.** The index, the prefetcher and the freeing of inodes recursed for each level. A rename could also hang an
outdated inode below itself.

**Fix.** All are loops, an inode is never moved below itself, and what is kept for each level has a bound.

**Cost.** Nothing is indexed or prefetched more than 128 levels down.

**Test.** `tests/system/test_mount_depth.py`.
