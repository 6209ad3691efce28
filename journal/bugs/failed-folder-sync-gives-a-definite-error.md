# A failed sync of a folder gave a definite error, though the file had changed

**Found by** the test that cuts each command off at each of its packets and syncs.

**Symptom.** `disk add`, `disk retire` and `found` said `no_space`, but the list of disks had changed, or the cluster was there.

**Cause.** A file is replaced by a rename, and its folder is synced after that.

**Fix.** Any failure after the rename is `incomplete`, for every file that a command writes.

**Cost.** None.

**Test.** `tests/system/test_cut_nodes.py`. `test_cut_trees.py` and `test_cut_wrangling.py` found nothing.
