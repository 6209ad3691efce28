# Accepting old data stalls when most servers are blank

**Found by** the independent check of the fix for accepted old data.

**Symptom.** Only one server of three had a copy. After the manual's steps no group got a leader. Nothing was lost.

**Cause.** A member needs answers from most of the others that count, and an acceptance does not make a blank member's answer count.

**Why it is open.** No change to recovery has been tried. Within an era, a blank heir could count
once every heir has answered. Meanwhile the manual has the blank servers given up, and they are then taken back by themselves.

**Cost.** Availability, until an operator acts.

**Test.** `OneCopyOfThree` in `tests/system/test_accepting_old_data.py`, where the unaided case is expected to fail.

**Ended** by [`wick recover`](../one-history.md). The operator vouches for every server that is named, so a blank one's answer counts.
