# Damage that nobody has read, and then a disk swap, lose files

**Found by** the outside check of release 0.1.0.

**Symptom.** One running server's copies were damaged. `wick status` said that no file was short, so another disk was
swapped as the manual said, and the files that the two shared were lost.

**Cause.** The count has only the damage that has been found. The scrub rests for up to a day, nothing could start one,
and it read through Linux's cache, which hides what is on the device.

**Fix.** `wick server scrub` has every server drop its volumes from the cache, read them all at the hurried pace, and
mend what is bad. The count is above 0 meanwhile, and the command fails if a server does not answer or a copy cannot be
mended. The manual's disk swap starts with it. The background scrub also drops the cache, once a day.

The count also lacked files that were still being written, which no catalogue lists. A writer now tells its holders which servers have
its chunks, and since which start of each. A holder counts the upload while one of those is absent, is leaving or has started again,
until the writer has checked or replaced it. This changes only the count, and erases nothing. Comparing the servers' own lists of
chunks was passed over, since chunks on their way would have kept a busy cluster's count above 0.

A [third copy](../third-copy.md) has since made the scrub needless, except for files that have none.

**Still open.** An upload is
counted from its second second, and not once its writer has been silent for 35 s. Only that writer can copy it again, and it may have
died, so the count could otherwise stay above 0 for 3 days. Such a file fails at its close if both its disks are swapped meanwhile.

**Cost.** The first reads after either kind of drop wait for the disk. A file that is open for over a second costs a call to each holder.

**Test.** `test_a_disk_can_be_swapped_after_a_scrub` in `tests/system/test_lost_copies.py`, and
`ChangingRoster.ADraftCountsAsShortUntilItsWriterHasCopiedItAgain`, which is random. The silent writer has
`ChangingRoster.TheDraftOfASleepingWriterCountsAsShort`, which is expected to fail.
