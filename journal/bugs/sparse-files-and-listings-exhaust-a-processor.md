# Sparse files and open directories took a processor's memory

**Found by** the independent check under stress.

**Symptom.** Eight empty files of 1 TiB took 3.2 GB, and 900 open directories 3.8 GB.

**Cause.** Each upload kept several hashes for every chunk of its holes. Each open directory kept a page of entries.

**Fix.** Large drafts take turns to hold their hashes, and equal nodes share memory. A mount's listings share 32 MiB,
and fetch again what they have had to drop.

**Cost.** Files above 1 GiB finish their uploads one at a time on a node.

**Test.** `tests/system/test_mount_reading.py`.
