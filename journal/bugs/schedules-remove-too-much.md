# Schedules removed snapshots that they should have kept, and stopped at the limit

**Found by** an outside test of the ways to get data back.

**Symptom.** With clocks 10 ms apart, a schedule took two in each period, and so kept half as long. It removed the snapshot that a rollback was reading. At 4,096 snapshots, no schedule and no rollback worked.

**Cause.** The time of the last snapshot came from another group's clock. Nothing held a snapshot. A rotation and a rollback each need one more for a start.

**Fix.** A schedule stores the time at which it was found due. A rollback or export holds its snapshot, for a day if it is interrupted, since it must be run again. Schedules and `undo-` snapshots may pass the limits, each by as much again. Removing first was not taken, since a long failure would leave none.

**Cost.** Two commits for each rollback. A cluster can have up to 12,288 snapshots and the rotations under way.

**Test.** `tests/directory/schedules_test.cc`.
