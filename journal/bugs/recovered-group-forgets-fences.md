# A group that went back, or was founded again, let an ended attempt write

**Found by** reading the salvage after its last change.

**Symptom.** An attempt that had been fenced could replace its retry's output in such a group.

**Cause.** Fences and horizons were copied only to groups that are added. Any group that goes back loses them too.

**Fix.** Its salvage begins by copying them from all the other groups. Until then it takes no save and no change with a fence, since the callers that waited out
the outage come first.

**Cost.** After a recovery, saves wait until every name group answers.

**Test.** `AGroupThatWentBackRefusesWhatTheOthersDo`, in `tests/directory/half_lost_moves_test.cc`.
