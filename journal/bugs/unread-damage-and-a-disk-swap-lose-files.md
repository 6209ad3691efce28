# Damage that nobody has read, and then a disk swap, lose files

**Found by** the outside check of release 0.1.0.

**Symptom.** One running server's copies were damaged. `wick status` said that no file was short, so another disk was
swapped as the manual said, and the files that the two shared were lost.

**Cause.** The count has only the damage that has been found. The scrub rests for up to a day, nothing could start one,
and it read through Linux's cache, which hides what is on the device.

**Fix.** `wick server scrub` has every server drop its volumes from the cache, read them all at the hurried pace, and
mend what is bad. The count is above 0 meanwhile, and the command fails if a server does not answer or a copy cannot be
mended. The manual's disk swap starts with it. The background scrub also drops the cache, once a day.

**Still open.** No count can know of damage that nobody has read, so a swap without the scrub can still lose files.

**Cost.** The first reads after either kind of drop wait for the disk.

**Test.** `test_a_disk_can_be_swapped_after_a_scrub` in `tests/system/test_lost_copies.py`.
