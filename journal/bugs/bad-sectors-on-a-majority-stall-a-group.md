# Bad sectors on a majority stall a group

**Found by** the outside check of release 0.1.0.

**Symptom.** The servers wait, and `wick status` says why, until an operator removes one's store or log.

**Cause.** A server gives up its data only if most other members are sound, since a blank member needs them to recover.

**Why it is open.** Doing the operator's step automatically would let read errors that might pass turn a majority
blank, and so lose the only copy of a change. A safe way exists for stores alone: keep the log and its trust, copy each
group into a new store from a member that has reached this log's base, and swap. That is a second way to rebuild a
server, which must itself survive a crash at every step, and it does nothing for bad logs. It was not built.

**Cost.** Availability, when most servers have bad sectors at once.

**Test.** `test_two_stores_of_three_are_made_again_from_the_third` in `tests/system/test_known_stalls.py`, expected to
fail.
