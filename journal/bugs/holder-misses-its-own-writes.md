# A lock's holder missed its own writes through a second descriptor

**Found by** reading what [an earlier fix](locked-writes-land-in-two-drafts.md) had left.

**Symptom.** With descriptors from before and after another machine's save, a read through one missed unsaved writes through the other. Edits through both gave `ESTALE`.

**Cause.** They are on two inodes, each with its own pages in Linux.

**Fix.** Under an exclusive lock, the takers' other inode follows the draft until the unlock. Before it is changed itself, it takes the version that the draft is saved as.

**A wrong guess** was that dropping the other inode's pages and attributes would do. Random calls then gave a short read, so each change takes a turn in Linux there.

**Cost.** That turn, for such a holder only. Two of its threads that append through both at once can hold each other up for 2 s.

**Test.** `tests/system/test_mount_two_descriptors.py`.
