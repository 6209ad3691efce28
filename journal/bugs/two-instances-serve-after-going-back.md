# After going back, two instances of a service both serve

**Found by** the independent check of the core.

**Symptom.** A service started after the servers were copied, and was paused. The copies were accepted, and the service was started again elsewhere.
The first instance then woke, and both served for good.

**Cause.** The new instance got the epoch that the lost registration had had.

**Fix.** A port's next epoch lies beyond the numbers that the group has skipped.

**Cost.** In a cluster that has gone back, each port's next instance waits out one lease of 1.5 s, even if it is the first.

**Still open.** An instance whose registration was lost ends with `version_conflict` even if it has no successor. It could register again, but so would
a paused one that it had replaced, and the servers no longer know which was the later. So that was not tried.

**Test.** `Services` in `tests/system/test_going_back.py`, where the instance with no successor is expected to fail.
