# A scrub forgot all damage past 65,536 files

**Found by** the independent check of the operator's tools after release 0.3.0.

**Symptom.** With 150,000 damaged copies on one disk, `wick server scrub` mended under half, and succeeded.

**Cause.** Reports were dropped while the list of damaged blobs was full.

**Fix.** The scrub waits for room. Any other dropped report counts as unmended until another pass has begun, and no scrub ends
before that one.

**Cost.** None.

**Test.** `test_a_scrub_mends_more_copies_than_its_list_holds` in `test_disk_lists.py`, with `WICK_SLOW=1`.
