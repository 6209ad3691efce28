# `wick top` and the dashboard said that all was well while saves failed for want of space

**Found by** the independent check of the operator's tools.

**Symptom.** On disks of under 40 GiB, saves failed before any server was called nearly full.

**Cause.** The warning came at 95% used, but a server keeps an eighth of its disk, at most 2 GiB, free of files.

**Fix.** That reserve counts as used.

**Cost.** None.

**Test.** `test_top_tells_of_a_small_disk_that_has_only_its_reserve_left` in `tests/system/test_full_disks.py`.
